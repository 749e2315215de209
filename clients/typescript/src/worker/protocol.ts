/** What the workflow core and the SDK tell each other, as docs/worker-protocol.md describes it. */

export type StepKind =
  | "transact"
  | "run"
  | "sleep"
  | "signal"
  | "signal_check"
  | "send"
  | "call"
  | "send_signal"
  | "time"
  | "random"
  | "version";

/** The branch path is always empty, and so omitted: JavaScript schedules the branches itself. */
export interface StepId {
  kind: StepKind;
  name: string;
  occurrence: number;
}

export type ErrorKind = "failure" | "terminal" | "cancelled" | "not_run" | "outcome_unknown";

export interface EncodedError {
  kind: ErrorKind;
  message: string;
}

/** `Ok` is JSON text. */
export type Outcome = { Ok: string } | { Err: EncodedError };

export interface RunInput {
  session_id: string;
  workflow_id: string;
  workflow_name: string;
  input: string;
}

export interface Marker {
  step: StepId;
  version: number;
}

export type Job = { type: "start" } | { type: "deliver"; step: StepId; outcome: Outcome } | { type: "cancel" };

export interface Activation {
  job: Job;
  is_replay: boolean;
  time_ms: number;
  markers?: Marker[];
}

export interface MessageRequest {
  session_id: string;
  input: string;
  create_session: boolean;
}

export type Timer =
  | { type: "duration"; duration_ms: number }
  | { type: "deadline"; deadline: string }
  | { type: "schedule"; expression: string; time_zone: string; jitter_ms: number; after: string };

export type Request =
  | { type: "transact" | "wait_for_signal" | "try_take_signal" | "read_clock" | "draw_integer" | "draw_uuid" }
  | { type: "run"; policy: { max_attempts: number; initial_backoff_ms: number; max_backoff_ms: number } }
  | { type: "sleep"; timer: Timer }
  | { type: "send"; message: MessageRequest }
  | { type: "call"; message: MessageRequest; deadline: string | null }
  | { type: "send_signal"; message: MessageRequest; workflow_id: string };

export type ExitCommand =
  { type: "finish"; outcome: Outcome } | { type: "continue_as_new"; input: string } | { type: "pause"; reason: string };

export type Command =
  | { type: "start"; step: StepId; request: Request; argument_hash: number | undefined }
  | { type: "suspend" | "resume" | "drop" | "reject_signal"; step: StepId }
  | ({ type: "pass_marker" } & Marker)
  | { type: "defer_cancellation"; is_deferred: boolean }
  | ExitCommand;

export interface StatementResults {
  step: StepId;
  results: unknown[];
  error?: unknown;
  is_open: boolean;
}

export type RunMessage = { run_id: number } & (
  | { type: "activate"; run?: RunInput; is_short?: boolean; activations: Activation[]; is_live: boolean }
  | ({ type: "statement_results" } & StatementResults)
  | { type: "start_attempt"; step: StepId; number: number; idempotency_key: string; restore_id?: string }
  | { type: "evict"; keeps_attempts: boolean }
);

/** From a serving process to a worker. */
export type WorkerMessage =
  | RunMessage
  | { type: "welcome" }
  | { type: "drained" }
  | { type: "acquire_isolation"; lock_id: number }
  | { type: "release_isolation"; lock_id: number };

/** The limit on the JSON text of a step's result and of a workflow's input or output. */
export const MAX_VALUE_BYTES = 16 << 20;
/** The limit on the JSON text of a message's input or a signal's payload. */
export const MAX_MESSAGE_BYTES = 1 << 20;

export function formatStep({ kind, name, occurrence }: StepId): string {
  return `${kind} ${JSON.stringify(name)}${occurrence > 0 ? ` (occurrence ${occurrence + 1})` : ""}`;
}
