/** An application: its workflows and migrations. */

import { once } from "node:events";

import type { Definition, WorkflowDefinition, WorkflowFunction, WorkflowOptions } from "./definition.js";
import { checkFunction, checkOptionNames, checkText } from "./options.js";
import { type Release, Worker, type WorkerOptions } from "./worker.js";

const STOP_SIGNALS = ["SIGTERM", "SIGINT"] as const;

export interface AppOptions {
  /** Names this release of the code. Give each release another. */
  buildId: string;
  /** The start of the ids of the sessions that this application serves and migrates. By default it has all. A token with a prefix needs one for migrations. */
  prefix?: string;
}

export class App {
  readonly buildId: string;
  readonly prefix: string | undefined;
  readonly #definitions = new Map<string, Definition>();
  readonly #migrations: { version: number; sql: string }[] = [];

  constructor(options: AppOptions) {
    checkOptionNames(options, ["buildId", "prefix"]);
    this.buildId = checkText("buildId", options.buildId);
    this.prefix = options.prefix === undefined ? undefined : checkText("prefix", options.prefix);
  }

  /** Versions start at 1 and have no gap. Never edit or remove a migration that has been deployed. */
  addMigration(version: number, sql: string): void {
    if (version !== this.#migrations.length + 1) {
      throw new RangeError(`version must be ${this.#migrations.length + 1}, the next one, not ${version}`);
    }
    this.#migrations.push({ version, sql: checkText("sql", sql) });
  }

  /** Registers `call` under `name`. Pass the result to `Context.call` to have its input and output checked by the compiler. */
  workflow<Input = void, Output = void>(
    name: string,
    call: WorkflowFunction<Input, Output>,
    options: WorkflowOptions<Input> = {},
  ): WorkflowDefinition<Input, Output> {
    checkOptionNames(options, ["schema"]);
    if (this.#definitions.has(checkText("name", name))) {
      throw new RangeError(`workflow ${JSON.stringify(name)} is already registered`);
    }
    this.#definitions.set(name, { call: checkFunction("the workflow", call), schema: options.schema });
    return { name };
  }

  /** Registers the migrations, and returns once the worker takes work. `urls` are as for a `Client`. */
  startWorker(urls: string | readonly string[], options: WorkerOptions = {}): Promise<Worker> {
    return Worker.start(this.createRelease(), urls, options);
  }

  /** For the test engine. Later changes of the application do not reach the result. */
  createRelease(): Release {
    const { buildId, prefix } = this;
    return { buildId, prefix, definitions: new Map(this.#definitions), migrations: [...this.#migrations] };
  }

  /** Runs a worker until SIGTERM or SIGINT, and returns once it has drained. A second signal ends the process at once. */
  async runWorker(urls: string | readonly string[], options: WorkerOptions = {}): Promise<void> {
    const worker = await this.startWorker(urls, options);
    const listeners = new AbortController();
    try {
      const signals = STOP_SIGNALS.map((name) => once(process, name, { signal: listeners.signal }));
      await Promise.race([worker.waitUntilStopped(), ...signals]);
    } finally {
      listeners.abort();
    }
    await worker.stop();
  }
}
