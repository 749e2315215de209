/** The outside world. A real application calls its mail service and its bank here, and a test replaces them. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";

export interface BankLine {
  reference: string;
  message: string;
  cents: number;
}

export const services = {
  async sendReminder(customer: string, invoiceNumber: string, idempotencyKey: string): Promise<void> {
    console.log(`reminding ${customer} of invoice ${invoiceNumber} under the key ${idempotencyKey}`);
  },

  /** Reads `statements/LEDGER/DAY.json`. */
  async fetchStatement(ledger: string, day: string, signal: AbortSignal): Promise<BankLine[]> {
    return JSON.parse(await readFile(join("statements", ledger, `${day}.json`), { encoding: "utf8", signal }));
  },
};
