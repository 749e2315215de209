/** Runs the tests of PyPI's `turso-serverless`, which `tools/run-tests setup` downloads. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { startFixture } from "./fixture.ts";

const TARGET_DIRECTORY = join(import.meta.dirname, "../../../target");
/** `docs/libsql.md` gives the reason. */
const EXCLUDED_TEST = "test_non_finite_result_decodes_as_nan";

const { openLedger } = await startFixture();

test("the test suite of turso-serverless passes", async () => {
  const { stdout } = await promisify(execFile)(
    join(TARGET_DIRECTORY, "python/bin/python"),
    ["-m", "pytest", "-q", "-k", `not ${EXCLUDED_TEST}`],
    { cwd: join(TARGET_DIRECTORY, "turso-serverless"), env: { ...process.env, TURSO_DATABASE_URL: openLedger().url } },
  ).catch((error) => assert.fail(`${error.message}${error.stdout}`));
  assert.match(stdout, /^\d+ passed, 1 deselected in/m);
});
