/** The `quirelog test-server` process, and its control requests. */

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";

export interface EngineState {
  now: string;
  crash_count: number;
}

/** It ends when its standard input is closed, so also when the test's process is killed. */
export class ServerProcess {
  private constructor(
    private readonly child: ChildProcess,
    private readonly exit: Promise<unknown>,
    readonly url: string,
    private readonly controlUrl: string,
  ) {}

  static async start(binary: string): Promise<ServerProcess> {
    const env = { QUIRELOG_LOG: "error", ...process.env };
    const child = spawn(binary, ["test-server"], { env, stdio: ["pipe", "pipe", "inherit"] });
    await once(child, "spawn").catch((cause) => {
      throw new Error(`TestEngine needs the binary ${binary}; put it on PATH, or its path in QUIRELOG_BINARY`, {
        cause,
      });
    });
    const exit = once(child, "exit");
    for await (const line of createInterface(child.stdout)) {
      const urls = JSON.parse(line);
      return new ServerProcess(child, exit, urls.url, urls.control_url);
    }
    throw new Error(`${binary} test-server exited with status ${((await exit) as unknown[])[0]}`);
  }

  async sendRequest(type: string, fields: object = {}): Promise<EngineState> {
    const headers = { "content-type": "application/json" };
    const response = await fetch(this.controlUrl, {
      method: "POST",
      headers,
      body: JSON.stringify({ type, ...fields }),
    });
    const text = await response.text();
    if (!response.ok) {
      throw new Error(`${type} failed: ${text}`);
    }
    return JSON.parse(text);
  }

  async stop(): Promise<void> {
    this.child.kill("SIGKILL");
    await this.exit;
  }
}
