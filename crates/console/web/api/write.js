/** One write across its attempts. All carry one idempotency key and one bound sequence, so it takes effect at most once. */

/** @import { RequestOptions } from "./request.js" */

import { formatExactNumber } from "./exact-json.js";
import { ApiError, encodePath, sendRequest } from "./request.js";

const RETRY_DELAYS_MS = [250, 1_000, 2_000];

export class Write {
  key = createUuidV7();
  /** Whether an attempt may have taken effect although none has succeeded. */
  mayHaveCommitted = false;
  #requestId = createUuidV7();
  /** @type {string | undefined} */
  #sequence;

  /**
   * @param {string} session
   * @param {string} path
   * @param {Pick<RequestOptions, "query" | "body">} options
   */
  constructor(session, path, options) {
    this.session = session;
    this.path = path;
    this.options = options;
  }

  /**
   * Returns the reply, or throws the last attempt's error. It can be called again while `mayHaveCommitted`.
   * @returns {Promise<any>}
   */
  async send(retryDelaysMs = RETRY_DELAYS_MS) {
    for (const delayMs of retryDelaysMs) {
      try {
        return await this.#sendAttempt();
      } catch (error) {
        if (!(error instanceof ApiError && error.problem.retryable)) {
          throw error;
        }
      }
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
    return this.#sendAttempt();
  }

  async #sendAttempt() {
    // It is read once, so a refusal of it means that the session was deleted during this write.
    this.#sequence ??= await fetchBoundSequence(this.session);
    const headers = {
      "Idempotency-Key": this.key,
      "Quirelog-Request-Id": this.#requestId,
      "Quirelog-Bound-Sequence": this.#sequence,
    };
    try {
      return await sendRequest(this.path, { ...this.options, method: "POST", headers });
    } catch (error) {
      // A browser silently repeats a request whose connection closed. So a refusal that did not look up the key, such
      // as `overloaded`, may follow an attempt that committed.
      const problem = error instanceof ApiError ? error.problem : undefined;
      this.mayHaveCommitted ||=
        problem?.outcome !== "not_committed" || problem.retryable || problem.code === "session_deleted";
      throw error;
    }
  }
}

/**
 * Throws `not_found` unless `session` exists, because a transaction would create it. The check follows the read of
 * the sequence, so the server refuses the write after any delete that the check has missed.
 * @param {string} session
 */
async function fetchBoundSequence(session) {
  const { sequence } = await sendRequest(encodePath`/v1/sessions/${session}/sequence`);
  await sendRequest(encodePath`/v1/sessions/${session}`);
  return formatExactNumber(sequence);
}

/** The server checks such a key without reading bulk storage. `crypto.randomUUID` would need a secure context. */
function createUuidV7() {
  const time = Date.now().toString(16).padStart(12, "0");
  const digits = Array.from(crypto.getRandomValues(new Uint8Array(18)), (byte) => (byte % 16).toString(16)).join("");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${digits.slice(0, 3)}-8${digits.slice(3, 6)}-${digits.slice(6)}`;
}
