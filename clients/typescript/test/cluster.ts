/** Starts `quirelog dev`. QUIRELOG_BINARY names the binary; the default is the workspace's debug build. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const BINARY =
  process.env.QUIRELOG_BINARY ?? fileURLToPath(new URL("../../../../target/debug/quirelog", import.meta.url));

export interface Cluster {
  /** A temporary directory, which `stop` removes. */
  directory: string;
  servers: { name: string; url: string; pid: number }[];
  urls: string[];
  stop(): Promise<void>;
}

export async function startCluster(...options: string[]): Promise<Cluster> {
  const directory = await mkdtemp(join(tmpdir(), "quirelog-"));
  const dataDirectory = join(directory, "cluster");
  const child = spawn(BINARY, ["dev", "--data-dir", dataDirectory, "--port", "0", ...options], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  const exited = once(child, "exit");
  const [firstLine] = await Promise.race([once(createInterface(child.stdout), "line"), exited]);
  assert.match(String(firstLine), /ready/);
  const { nodes } = JSON.parse(await readFile(join(dataDirectory, "cluster.json"), "utf8"));
  const servers: Cluster["servers"] = nodes.filter((node: { role: string }) => node.role === "server");
  const stop = async (): Promise<void> => {
    child.kill();
    await exited;
    await rm(directory, { recursive: true });
  };
  return { directory, servers, urls: servers.map((server) => server.url), stop };
}
