/** The parts of "JSON.parse source text access" that TypeScript's library lacks. */

interface RawJson {
  readonly rawJSON: string;
}

interface JSON {
  rawJSON(text: string): RawJson;
  isRawJSON(value: unknown): value is RawJson;
}
