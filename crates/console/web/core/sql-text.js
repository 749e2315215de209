/** Quotes identifiers, and splits a script, because the API takes one statement at a time. */

// Whitespace or a comment; a quoted string or name; a word; any other character. An unclosed one extends to the end.
const TOKEN_PATTERN =
  /(\s+|--[^\n]*|\/\*[\s\S]*?(?:\*\/|$))|'[^']*'?|"(?:[^"]|"")*"?|`[^`]*`?|\[[^\]]*\]?|[\w$\u0080-\uffff]+|[\s\S]/g;
const TRIGGER_START_PATTERN = /^(EXPLAIN (QUERY PLAN )?)?CREATE (TEMP |TEMPORARY )?TRIGGER /;

/** @param {string} name */
export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/**
 * SQLite takes a name in double quotes for a string if no column has it. In grave accents, such a name is an error.
 * @param {string} sql
 */
export function requoteIdentifiers(sql) {
  return sql.replace(TOKEN_PATTERN, (token) => {
    const name = /^"((?:[^"]|"")*)"$/.exec(token)?.[1];
    return name === undefined ? token : `\`${name.replaceAll('""', '"').replaceAll("`", "``")}\``;
  });
}

/**
 * Like `sqlite3_complete`, it ends a trigger only at the semicolon after "; END".
 * @param {string} script
 * @returns {string[]} The statements, without their final semicolons.
 */
export function splitStatements(script) {
  const statements = [];
  /** @type {string[]} */
  let tokens = [];
  let startIndex = 0;
  for (const { 0: token, 1: separator, index } of script.matchAll(TOKEN_PATTERN)) {
    if (separator !== undefined) {
      continue;
    }
    if (token !== ";" || isInsideTrigger(tokens)) {
      tokens.push(token.toUpperCase());
      continue;
    }
    if (tokens.length > 0) {
      statements.push(script.slice(startIndex, index).trim());
    }
    [tokens, startIndex] = [[], index + 1];
  }
  return tokens.length > 0 ? [...statements, script.slice(startIndex).trim()] : statements;
}

/** @param {string[]} tokens Those of the statement so far, in upper case. */
function isInsideTrigger(tokens) {
  return TRIGGER_START_PATTERN.test(tokens.slice(0, 7).join(" ")) && tokens.slice(-2).join(" ") !== "; END";
}
