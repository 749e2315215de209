/** Runs the commands of clients/conformance on this client. Its README has the protocol. */

import { createInterface } from "node:readline";
import {
  Client,
  QuirelogError,
  type Reply,
  type Result,
  type Session,
  type SqlValue,
  type StatementObject,
  type Transaction,
  type WorkflowActions,
} from "../src/index.js";

type TaggedValue = [type: string, text: string] | null;

interface TaggedStatement {
  sql: string;
  params: TaggedValue[];
  expect_changes: number | null;
}

interface Command {
  id: number;
  session: string;
  method: string;
  arguments: [string, string, unknown];
  statements: TaggedStatement[];
  key: string | null;
  if_version: [timeline: string, lsn: string] | null;
  workflows: Required<WorkflowActions>;
  steps: [kind: string, sql: string][];
}

function decodeValue(value: TaggedValue): SqlValue {
  switch (value?.[0]) {
    case undefined:
      return null;
    case "integer":
      return BigInt(value?.[1] ?? "");
    case "real":
      return Number(value?.[1].replace("inf", "Infinity"));
    case "blob":
      return Buffer.from(value?.[1] ?? "", "base64");
    default:
      return value?.[1] ?? "";
  }
}

function encodeValue(value: SqlValue): TaggedValue {
  if (value === null || value instanceof Uint8Array) {
    return value && ["blob", Buffer.from(value).toString("base64")];
  }
  return [typeof value === "bigint" ? "integer" : typeof value === "number" ? "real" : "text", String(value)];
}

function decodeStatement({ sql, params, expect_changes }: TaggedStatement): StatementObject {
  return { sql, parameters: params.map(decodeValue), expectChanges: expect_changes ?? undefined };
}

function encodeRows({ rows }: Result): TaggedValue[][] {
  return rows.map((row) => row.map(encodeValue));
}

function encodeReply({ lsn, version, results }: Reply): unknown {
  return { lsn, timeline: String(version.timeline), rows: results.map(encodeRows) };
}

async function runSteps(transaction: Transaction, { workflows, steps }: Command): Promise<number> {
  for (const { id, name, input } of workflows.start) {
    transaction.startWorkflow(id, name, input);
  }
  for (const { id, name, payload } of workflows.signal) {
    transaction.signalWorkflow(id, name, payload);
  }
  let value = 0n;
  for (const [kind, sql] of steps) {
    if (kind === "execute") {
      value = (await transaction.queryValue<bigint>(sql)) ?? value;
    } else if (kind === "try") {
      await transaction.execute(sql).catch(() => {});
    } else if (kind === "defer") {
      transaction.deferStatement(sql, sql.includes("?") ? [value] : []);
    } else {
      throw new Error("the function has failed");
    }
  }
  return Number(value);
}

async function runCommand(session: Session, command: Command): Promise<unknown> {
  const [first, name, value] = command.arguments;
  const key = command.key ?? undefined;
  switch (command.method) {
    case "transact": {
      const version = command.if_version;
      const ifVersion = version ? { timeline: BigInt(version[0]), lsn: Number(version[1]) } : undefined;
      return encodeReply(
        await session.transact(command.statements.map(decodeStatement), {
          key,
          ifVersion,
          workflows: command.workflows,
        }),
      );
    }
    case "run_transaction": {
      let runCount = 0;
      const result = await session.runTransaction(
        (transaction) => {
          runCount++;
          return runSteps(transaction, command);
        },
        { key },
      );
      return [result, runCount];
    }
    case "query":
      return encodeReply(await session.query(command.statements.map(decodeStatement)));
    case "query_concurrently":
      return await Promise.all(Array.from({ length: Number(first) }, () => session.query("SELECT NULL")));
    case "start_workflow":
      return { is_started: (await session.startWorkflow(first, name, value)).isStarted };
    case "cancel_workflow":
      return { is_started: (await session.cancelWorkflow(first)).isStarted ?? null };
    case "signal_workflow":
      return await session.signalWorkflow(first, name, value);
    case "create_snapshot":
      return await session.createSnapshot();
    case "clone_to":
      return await session.cloneTo(first);
    case "import_database":
      return await session.importDatabase(first);
    case "export_database":
      return await session.exportDatabase(first);
    case "delete":
      return await session.delete();
    default:
      throw new Error(`unknown method ${command.method}`);
  }
}

function encodeError(error: unknown): unknown {
  if (!(error instanceof QuirelogError)) {
    return { code: "local", detail: String(error) };
  }
  const { code, detail, outcome, retryable, statementIndex, sqliteCode } = error;
  return { code, detail, outcome, retryable, statement_index: statementIndex, sqlite_code: sqliteCode };
}

const options = JSON.parse(process.argv[2] ?? "");
const client = new Client(options.urls, {
  timeoutMs: options.timeout_s * 1000,
  retryTimeoutMs: options.retry_timeout_s * 1000,
  usesOnlyGivenUrls: options.uses_only_given_urls,
  usesStream: options.uses_stream,
  token: options.token,
  caFile: options.ca_file,
  usesBigInts: true,
});
for await (const line of createInterface(process.stdin)) {
  const command: Command = JSON.parse(line);
  void runCommand(client.getSession(command.session), command).then(
    (result) => console.log(JSON.stringify({ id: command.id, result: result ?? null })),
    (error) => console.log(JSON.stringify({ id: command.id, error: encodeError(error) })),
  );
}
