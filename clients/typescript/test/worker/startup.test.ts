import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";

import { startCluster } from "../cluster.js";
import { createApp } from "./engine.js";

test("a worker reports that its cluster is unreachable, and starts once it is reachable", async (test) => {
  const cluster = await startCluster("--servers", "1", "--stores", "1");
  test.after(() => cluster.stop());
  const { hostname, port } = new URL(cluster.urls[0] ?? "");
  const messages: string[] = [];
  const proxy = createServer((socket) =>
    messages.length === 0 ? socket.destroy() : pipeline(socket, connect(Number(port), hostname), socket, () => {}),
  ).listen(0, "127.0.0.1");
  test.after(() => proxy.close());
  await once(proxy, "listening");

  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const worker = await createApp(() => {}).startWorker(url, { logMessage: (message) => messages.push(message) });
  await worker.stop();
  assert.match(messages[0] ?? "", new RegExp(`tries again: transport: ${url}`));
});
