/** A local cluster behind a load balancer that sends each request to the next serving process. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { after } from "node:test";
import { type Client, createClient } from "@libsql/client";
import { type Cluster, startCluster } from "../../../clients/typescript/test/cluster.ts";

export interface Ledger {
  session: string;
  /** Its libSQL URL at the load balancer. */
  url: string;
  client: Client;
}

export interface Fixture {
  cluster: Cluster;
  balancerUrl: string;
  /** Names a session that does not exist yet. */
  openLedger(): Ledger;
  /** Calls the ordinary API, for a view that does not depend on the libSQL endpoint. */
  callApi(path: string, sql?: string): Promise<Response>;
  queryRows(session: string, sql: string): Promise<unknown[][]>;
}

export async function startFixture(...options: string[]): Promise<Fixture> {
  const cluster = await startCluster(...options);
  let requestCount = 0;
  const balancer = createServer((incoming, outgoing) => {
    const target = cluster.urls[requestCount++ % cluster.urls.length];
    const { method, headers, url: path } = incoming;
    const forwarded = request(String(target), { method, headers, path }, (reply) => {
      reply.on("error", () => outgoing.destroy()).pipe(outgoing.writeHead(reply.statusCode ?? 502, reply.headers));
    });
    incoming.pipe(
      forwarded.on("error", () => (outgoing.headersSent ? outgoing.destroy() : outgoing.writeHead(502).end())),
    );
  });
  // A loaded machine could otherwise close a connection just as a client reuses it.
  balancer.keepAliveTimeout = 0;
  await once(balancer.listen(0, "127.0.0.1"), "listening");
  after(async () => {
    balancer.close().closeAllConnections();
    await cluster.stop();
  });
  const balancerUrl = `http://127.0.0.1:${(balancer.address() as AddressInfo).port}`;
  const callApi = (path: string, sql?: string): Promise<Response> =>
    fetch(`${balancerUrl}/v1/${path}`, sql ? { method: "POST", body: JSON.stringify({ statements: [{ sql }] }) } : {});
  return {
    cluster,
    balancerUrl,
    callApi,
    openLedger() {
      const session = randomUUID();
      const url = `${balancerUrl}/libsql/${session}/db/`;
      return { session, url, client: createClient({ url }) };
    },
    async queryRows(session, sql) {
      const text = await (await callApi(`sessions/${encodeURIComponent(session)}/query`, sql)).text();
      const { results } = JSON.parse(text);
      if (!results) throw new Error(text);
      return results[0].rows;
    },
  };
}

/** An expected failure. It passes while `result` is `knownResult`, and fails for any other value, including `expectedResult`. */
export function assertKnownIssue(result: unknown, expectedResult: unknown, knownResult: unknown): void {
  assert.notDeepEqual(result, expectedResult, "the issue is fixed, so make this an ordinary test");
  assert.deepEqual(result, knownResult);
}
