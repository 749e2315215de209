/** The worker that restores.test.ts starts. Its arguments are a URL and the directory that stands for a bank. */

import { appendFile, readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { App, type Context } from "../../src/index.js";

const [url = "", directory = ""] = process.argv.slice(2);
const app = new App({ buildId: "1" });

/** Its latency is the supplier's entry in the session's file of latencies, which differs in each history. */
function verifySupplier(context: Context, supplier: string): Promise<string> {
  const path = join(directory, `${context.sessionId}.latencies`);
  return context.run("verify", async () => {
    await sleep(JSON.parse(await readFile(path, "utf8"))[supplier]);
    return supplier;
  });
}

async function makePayment(context: Context, supplier: string): Promise<string> {
  const path = join(directory, `${context.sessionId}.requests`);
  const receipt = await context.run("pay", async ({ idempotencyKey }) => {
    await appendFile(path, `${idempotencyKey} ${supplier}\n`);
    return `receipt for ${supplier}`;
  });
  return `${supplier}: ${receipt}`;
}

const paySupplier = app.workflow("pay_supplier", makePayment);

app.workflow("pay_suppliers", async (context, [shape, suppliers]: [string, string[]]) => {
  const pay = (supplier: string): Promise<string> =>
    shape === "calls" ? context.call(context.sessionId, paySupplier, supplier) : makePayment(context, supplier);
  const verifyAndPay = async (supplier: string): Promise<string> => await pay(await verifySupplier(context, supplier));
  const drainQueue = async (queue: string[], process: (supplier: string) => Promise<string>): Promise<string[]> => {
    const receipts = [];
    for (let supplier = queue.shift(); supplier !== undefined; supplier = queue.shift()) {
      receipts.push(await process(supplier));
    }
    return receipts;
  };

  await context.waitForSignal("approval");
  switch (shape) {
    case "sequence":
      return await drainQueue(suppliers, verifyAndPay);
    case "queue":
      return (await Promise.all([drainQueue(suppliers, verifyAndPay), drainQueue(suppliers, verifyAndPay)])).flat();
    case "completion-order": {
      const verifiedSuppliers: string[] = [];
      await Promise.all(suppliers.map(async (name) => verifiedSuppliers.push(await verifySupplier(context, name))));
      return await drainQueue(verifiedSuppliers, pay);
    }
    default:
      return await Promise.all(suppliers.map(verifyAndPay));
  }
});

await app.runWorker([url], { logMessage: () => {} });
