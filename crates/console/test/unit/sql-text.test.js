import assert from "node:assert/strict";
import { test } from "node:test";
import { requoteIdentifiers, splitStatements } from "../../web/core/sql-text.js";

test("a script is split at the semicolons between its statements", () => {
  assert.deepEqual(splitStatements(" SELECT 1;;\r\nSELECT 2 ; -- the end"), ["SELECT 1", "SELECT 2"]);
  assert.deepEqual(splitStatements("/* nothing */ ;"), []);
});

test("a semicolon in a string, a name, a comment or a trigger ends nothing", () => {
  const statements = [
    "SELECT 'it''s; -- text', \"a;\"\"\", `b;`, [c;'] /* ; ' */ -- ; '\n FROM t",
    "create /**/ temp trigger t after insert on a begin select case 1 when 1 then 2 end; delete from b; end",
    "CREATE TABLE trigger_log (id)",
    "SELECT 'unclosed; DROP TABLE t",
  ];
  assert.deepEqual(splitStatements(statements.join(";")), statements);
});

test("only names in double quotes are quoted again", () => {
  assert.equal(requoteIdentifiers(`"a""b\`" = '"c"' -- "d"`), '`a"b``` = \'"c"\' -- "d"');
});
