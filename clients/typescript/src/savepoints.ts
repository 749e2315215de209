/** Follows a transaction's savepoints, whose rollback must also undo what the client keeps for the commit. */

const GAP = String.raw`(?:\s|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/)*`;
const NAME = /'(?:[^']|'')*'|"(?:[^"]|"")*"|`(?:[^`]|``)*`|\[[^\]]*\]|[\w$\x80-\uffff]+/.source;
const ROLLBACK = String.raw`ROLLBACK\b${GAP}(?:TRANSACTION\b${GAP})?TO`;
const STATEMENT_PATTERN = new RegExp(
  String.raw`^${GAP}(?:;${GAP})*(?:(?<savepoint>SAVEPOINT)|(?:(?<release>RELEASE)|${ROLLBACK})\b(?:${GAP}SAVEPOINT\b)?)\b${GAP}(?<name>${NAME})`,
  "i",
);

/** As SQLite compares names: without quotes, and ignoring the case of only ASCII letters. */
function normalizeName(name: string): string {
  const quote = /^["'`[]/.exec(name)?.[0];
  const unquoted = quote ? name.slice(1, -1) : name;
  const unescaped = quote && quote !== "[" ? unquoted.replaceAll(quote + quote, quote) : unquoted;
  return unescaped.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
}

/** A list that a rollback to a savepoint truncates. */
export class SavepointList<Item> {
  readonly items: Item[] = [];
  readonly #savepoints: { name: string; itemCount: number }[] = [];

  /** Call for each statement that has succeeded. */
  trackStatement(sql: string): void {
    const groups = STATEMENT_PATTERN.exec(sql)?.groups;
    if (!groups?.name) {
      return;
    }
    const name = normalizeName(groups.name);
    const index = this.#savepoints.map((savepoint) => savepoint.name).lastIndexOf(name);
    const savepoint = this.#savepoints[index];
    if (groups.savepoint) {
      this.#savepoints.push({ name, itemCount: this.items.length });
    } else if (savepoint && groups.release) {
      this.#savepoints.length = index;
    } else if (savepoint) {
      this.#savepoints.length = index + 1;
      this.items.length = savepoint.itemCount;
    }
  }
}
