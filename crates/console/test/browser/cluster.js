/** Starts `quirelog dev`. QUIRELOG_BINARY names the binary; the default is the workspace's debug build. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { request } from "playwright-core";

export const TIMEOUT_MS = 60_000;
/** @param {string} path Relative to this file. */
export const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));
const BINARY = process.env.QUIRELOG_BINARY ?? resolvePath("../../../../target/debug/quirelog");

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "quirelog-"));
  url = "";
  /** @type {{ name: string, role: string, url: string, pid: number }[]} */
  nodes = [];
  /** @type {string | undefined} */
  adminToken;
  /** @type {(() => Promise<unknown>)[]} */
  #cleanups = [];
  #api = request.newContext({ ignoreHTTPSErrors: true, timeout: TIMEOUT_MS });

  /** @param {string[]} options Of `quirelog dev`. */
  async start(...options) {
    const dataDirectory = join(this.directory, "cluster");
    const child = this.#startProcess(
      BINARY,
      ["dev", "--data-dir", dataDirectory, "--port", "0", ...options],
      "SIGTERM",
    );
    const [firstLine] = await Promise.race([once(createInterface(child.stdout), "line"), once(child, "exit")]);
    assert.match(String(firstLine), /ready/);
    this.nodes = JSON.parse(readFileSync(join(dataDirectory, "cluster.json"), "utf8")).nodes;
    this.url = this.nodes.find((node) => node.role === "server")?.url ?? "";
  }

  /** Creates the certificates and `adminToken`, and returns the options of `start` that require them. */
  prepareTls() {
    execFileSync(BINARY, ["certificates", "--dir", this.directory, "node=127.0.0.1"], { stdio: "ignore" });
    this.adminToken = this.createToken("admin", "--scope=admin");
    return [
      `--certificate-directory=${this.directory}`,
      `--server-arg=--tokens=${join(this.directory, "tokens.toml")}`,
    ];
  }

  /**
   * @param {string} name
   * @param {string[]} options
   */
  createToken(name, ...options) {
    const commandLine = ["token", "create", "--tokens=tokens.toml", `--name=${name}`, ...options];
    return execFileSync(BINARY, commandLine, { cwd: this.directory, encoding: "utf8", stdio: "pipe" }).trim();
  }

  /** Returns once worker.py has a stream to every serving process. */
  async startWorker() {
    const python = resolvePath("../../../../target/python/bin/python");
    this.#startProcess(python, [resolvePath("worker.py"), this.url, this.directory], "SIGKILL");
    const serverCount = this.nodes.filter((node) => node.role === "server").length;
    await waitUntil(async () => (await this.send("GET", "/v1/workers")).workers[0]?.servers.length === serverCount);
  }

  /** @param {string} name Lets the steps of worker.py with this input succeed. */
  createMarker(name) {
    writeFileSync(join(this.directory, name), "");
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {unknown} [body] A string is JSON text.
   * @returns {Promise<any>}
   */
  async send(method, path, body) {
    /** @type {Record<string, string>} */
    const headers = this.adminToken ? { Authorization: `Bearer ${this.adminToken}` } : {};
    const data = typeof body === "string" ? body : JSON.stringify(body);
    const response = await (await this.#api).fetch(this.url + path, { method, headers, data });
    assert.equal(response.status(), 200, `${method} ${path}: ${await response.text()}`);
    return response.json();
  }

  /**
   * @param {string} session
   * @param {string[]} statements
   */
  transact(session, ...statements) {
    const body = { statements: statements.map((sql) => ({ sql })) };
    return this.send("POST", `/v1/sessions/${encodeURIComponent(session)}/transactions`, body);
  }

  /**
   * @param {string} session
   * @param {string} sql
   */
  async queryRows(session, sql) {
    const path = `/v1/sessions/${encodeURIComponent(session)}/query`;
    return (await this.send("POST", path, { statements: [{ sql }] })).results[0].rows;
  }

  /**
   * Returns once the workflow has `expectedState`: a status, or the kind of something that it waits for.
   * @param {{ session: string, id: string, name: string, inputJson: string }} workflow
   * @param {string} expectedState
   */
  async startWorkflow({ session, id, name, inputJson }, expectedState) {
    await this.send("PUT", formatWorkflowPath(session, id), `{"name": ${JSON.stringify(name)}, "input": ${inputJson}}`);
    await this.waitForWorkflow(session, id, expectedState);
  }

  /**
   * @param {string} session
   * @param {string} id
   * @param {string} expectedState
   */
  waitForWorkflow(session, id, expectedState) {
    return waitUntil(async () => {
      const { status, waiting_for: waits } = await this.send("GET", formatWorkflowPath(session, id));
      return (
        status === expectedState || waits.some((/** @type {{ kind: string }} */ wait) => wait.kind === expectedState)
      );
    });
  }

  async stop() {
    await (await this.#api).dispose();
    for (const cleanUp of this.#cleanups.reverse()) {
      await cleanUp();
    }
    rmSync(this.directory, { recursive: true });
  }

  /**
   * @param {string} program
   * @param {string[]} commandLine
   * @param {NodeJS.Signals} stopSignal
   */
  #startProcess(program, commandLine, stopSignal) {
    const child = spawn(program, commandLine, { stdio: ["ignore", "pipe", "ignore"] });
    const exited = once(child, "exit");
    this.#cleanups.push(() => Promise.all([child.kill(stopSignal), exited]));
    return child;
  }
}

/** @param {() => Promise<boolean>} checkCondition */
export async function waitUntil(checkCondition) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await checkCondition())) {
    assert.ok(performance.now() < deadline, `timeout after ${TIMEOUT_MS} ms: ${checkCondition}`);
    await setTimeout(50);
  }
}

/**
 * @param {string} session
 * @param {string} id
 */
function formatWorkflowPath(session, id) {
  return `/v1/sessions/${encodeURIComponent(session)}/workflows/${encodeURIComponent(id)}`;
}
