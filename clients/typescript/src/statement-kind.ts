/** Tells a statement that writes from one that only reads, by its keywords. */

/** A comment, a literal, a quoted name, a parameter, a word, or any other character. */
const TOKEN_PATTERN = /--[^\n]*|\/\*[\s\S]*?(?:\*\/|$)|'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|[:@]?[\w$\x80-\uffff]+|\S/g;
const WRITE_KEYWORD = /^(?:insert|replace|update|delete|create|alter|drop|savepoint|release|rollback)$/i;

export function isWriteStatement(sql: string): boolean {
  let depth = 0;
  let previousToken: string | undefined;
  for (const [token] of sql.matchAll(TOKEN_PATTERN)) {
    if (/^(?:--|\/\*|;)/.test(token)) {
      continue;
    }
    // After `WITH`, the statement's keyword follows the parenthesis that ends the last table expression.
    const isKeyword =
      previousToken === undefined
        ? !/^with$/i.test(token)
        : depth === 0 && previousToken === ")" && !/^(?:as|,)$/i.test(token);
    if (isKeyword) {
      return WRITE_KEYWORD.test(token);
    }
    depth += Number(token === "(") - Number(token === ")");
    previousToken = token;
  }
  return false;
}
