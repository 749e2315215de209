/**
 * Times small and large requests, as clients/python/benchmark_routes.py does.
 *
 * Usage: npm run build && node dist/test/time-routes.js URL [http]
 */

import { randomUUID } from "node:crypto";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Client, type Statement } from "../src/index.js";

// 300,000 rows of 111 bytes in JSON.
const LARGE_QUERY = "SELECT rowid, a, a / 8.0, printf('%.84c', 'x') FROM t LIMIT 300000";

async function timeCalls(label: string, callCount: number, call: (index: number) => Promise<unknown>): Promise<void> {
  const [startedAt, cpuBefore] = [performance.now(), process.cpuUsage()];
  for (let index = 0; index < callCount; index++) {
    await call(index);
  }
  const { user, system } = process.cpuUsage(cpuBefore);
  const [wallMs, cpuMs] = [(performance.now() - startedAt) / callCount, (user + system) / 1000 / callCount];
  console.log(`  ${label}: ${wallMs.toFixed(3)} ms, ${cpuMs.toFixed(3)} ms of CPU`);
}

function buildInserts(rowCount: number): Statement[] {
  return Array.from({ length: rowCount }, (_, index) => ["INSERT INTO t VALUES (?, ?)", [index, "text"]]);
}

const client = new Client(process.argv[2] ?? "", { usesStream: process.argv[3] !== "http" });
const session = client.getSession(randomUUID());
const getCopy = (index: number) => client.getSession(`${session.id}-${index}`);
const path = join(tmpdir(), `quirelog-${session.id}.db`);
await session.transact("CREATE TABLE t (a, b)");
await timeCalls("step of 1 row", 1_000, () => session.transact(buildInserts(1)));
await timeCalls("query of 1 row", 1_000, () => session.query("SELECT * FROM t LIMIT 1"));
await timeCalls("step of 100,000 rows", 3, () => session.transact(buildInserts(100_000)));
await timeCalls("query of 32 MiB", 3, () => session.query(LARGE_QUERY));
await session.transact("INSERT INTO t SELECT a, randomblob(4000) FROM t LIMIT 16000");
await timeCalls("export of 64 MB", 3, () => session.exportDatabase(path));
await timeCalls("import of 64 MB", 3, (index) => getCopy(index).importDatabase(path, { engineState: "drop" }));
await Promise.all([session, ...[0, 1, 2].map(getCopy)].map((created) => created.delete()));
await rm(path);
