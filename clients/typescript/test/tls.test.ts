import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { WebSocketServer } from "ws";
import { Client } from "../src/index.js";
import { BINARY } from "./cluster.js";

for (const usesStream of [true, false]) {
  test(`the token is sent only to a trusted certificate, with usesStream ${usesStream}`, async (context) => {
    const directory = mkdtempSync(join(tmpdir(), "quirelog-"));
    context.after(() => rmSync(directory, { recursive: true }));
    const getPath = (name: string) => join(directory, "tls", name);
    execFileSync(BINARY, ["certificates", "--dir", getPath(""), "node=127.0.0.1"], { stdio: "ignore" });
    const server = createServer(
      { cert: readFileSync(getPath("node.crt")), key: readFileSync(getPath("node.key")) },
      (request, response) => response.end(JSON.stringify({ id: `http ${request.headers.authorization}` })),
    );
    new WebSocketServer({ server }).on("connection", (socket, request) => {
      const body = { id: `stream ${request.headers.authorization}` };
      socket.on("message", (data) =>
        socket.send(JSON.stringify([{ type: "reply", id: JSON.parse(String(data))[0].id, status: 200, body }])),
      );
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const getStatus = async (host: string, caFile?: string) => {
      const url = `https://${host}:${(server.address() as AddressInfo).port}`;
      const client = new Client(url, { token: "\ufeffsecret\r\n", caFile, usesStream, retryTimeoutMs: 0 });
      return await client
        .getSession("a")
        .getStatus()
        .finally(() => client.close());
    };
    assert.equal(
      (await getStatus("127.0.0.1", getPath("ca.crt"))).id,
      `${usesStream ? "stream" : "http"} Bearer secret`,
    );
    await assert.rejects(getStatus("127.0.0.1"), { outcome: "not_committed", message: /certificate/ });
    await assert.rejects(getStatus("localhost", getPath("ca.crt")), { outcome: "not_committed", message: /altnames/ });
  });
}

const SOCKET_TABLE = "/proc/net/tcp";

test("a request in progress has TCP keepalive", { skip: !existsSync(SOCKET_TABLE) }, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "quirelog-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const getPath = (name: string) => join(directory, "tls", name);
  execFileSync(BINARY, ["certificates", "--dir", getPath(""), "node=127.0.0.1"], { stdio: "ignore" });
  const server = createServer({ cert: readFileSync(getPath("node.crt")), key: readFileSync(getPath("node.key")) });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client(url, { caFile: getPath("ca.crt"), usesStream: false, retryTimeoutMs: 0 });
  context.after(() => client.close());
  void client
    .getSession("a")
    .getStatus()
    .catch(() => {});
  const [{ socket }] = await once(server, "request");
  const [clientPort, serverPort] = [socket.remotePort, socket.localPort].map((port) =>
    port.toString(16).padStart(4, "0"),
  );
  // The last column of the pattern is the kernel's timer: 1 until the request is acknowledged, and 2 for keepalive.
  const pattern = new RegExp(`:${clientPort} \\w+:${serverPort} 01 \\S+ 0([02]):`, "i");
  let timer: string | undefined;
  while (timer === undefined && !socket.destroyed) {
    await setTimeout(5);
    timer = pattern.exec(readFileSync(SOCKET_TABLE, "latin1"))?.[1];
  }
  assert.equal(timer, "2");
});
