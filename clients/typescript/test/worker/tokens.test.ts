/** A worker on a cluster with TLS and tokens, which `quirelog dev` does not offer. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rename, rm } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";

import { App, Client } from "../../src/index.js";
import { BINARY } from "../cluster.js";

const TLS_OPTIONS = "--tls-ca=tls/ca.crt --tls-cert=tls/node.crt --tls-key=tls/node.key";

/** The address of each node has a host of its own, so no other test can take its port meanwhile. */
async function findFreeAddress(hostNumber: number): Promise<string> {
  const server = createServer().listen(0, `127.0.47.${hostNumber}`);
  await once(server, "listening");
  const { address, port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `${address}:${port}`;
}

/** The token may run the workflow `count` in the sessions `eu/`. */
async function startSecureCluster(test: TestContext) {
  const cwd = await mkdtemp(join(tmpdir(), "quirelog-"));
  const runCommand = (command: string) =>
    execFileSync(BINARY, command.split(" "), { cwd, encoding: "utf8", stdio: "pipe" });
  const [bulk, store, storeHttp, server] = await Promise.all([1, 2, 3, 4].map(findFreeAddress));
  runCommand("certificates --dir=tls node=127.0.47.4");
  runCommand(`init-store --data-dir=store --node-id=1 --members=1=${store} --hot-budget=1GiB`);
  runCommand("token create --tokens=others.toml --name=other --scope=read");
  const token = runCommand("token create --tokens=tokens.toml --name=eu --scope=write --prefix=eu/ --workflows=count");
  const nodes = [
    `s3 --data-dir=bulk --listen=${bulk}`,
    `store --node-id=1 --data-dir=store --runtime-dir=run --listen=${store} --http-listen=${storeHttp} --peers=${store} ${TLS_OPTIONS}`,
    `serve --name=server --listen=${server} --stores=${store} --cache-dir=cache --bulk-endpoint=http://${bulk} --bulk-anonymous --tokens=tokens.toml ${TLS_OPTIONS}`,
  ].map((command) => spawn(BINARY, command.split(" "), { cwd, stdio: "ignore" }));
  const exits = nodes.map((node) => once(node, "exit"));
  test.after(async () => {
    for (const node of nodes) {
      node.kill("SIGKILL");
    }
    await Promise.all(exits);
    await rm(cwd, { recursive: true });
  });
  const revokeToken = () => rename(join(cwd, "others.toml"), join(cwd, "tokens.toml"));
  return { url: `https://${server}`, token, caFile: join(cwd, "tls/ca.crt"), revokeToken };
}

test("a worker runs what its token allows, and stops when that is refused or revoked", async (test) => {
  const { url, token, caFile, revokeToken } = await startSecureCluster(test);
  const options = { token, caFile, logMessage: () => {} };
  const app = new App({ buildId: "1", prefix: "eu/" });
  app.addMigration(1, "CREATE TABLE invoice (cents)");
  app.workflow("count", (context) => context.transact("count", (db) => db.queryValue("SELECT count(*) FROM invoice")));
  const worker = await app.startWorker(url, options);
  test.after(() => worker.abort());
  const session = new Client(url, { token, caFile }).getSession("eu/acme");
  await session.startWorkflow("w", "count");
  assert.equal((await session.getWorkflow("w", { waitMs: 120_000 })).output, 0);
  assert.equal((await session.getWorkflow("w")).tokenName, "eu");

  await assert.rejects(app.startWorker(url, { ...options, token: "wrong" }), /unauthenticated/);
  app.workflow("other", () => {});
  await assert.rejects(app.startWorker(url, options), /forbidden.*other/);
  await revokeToken();
  await assert.rejects(worker.waitUntilStopped(), /unauthenticated/);
});
