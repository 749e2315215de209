//! The guards of the `quirelog_*` functions. The Django backend's tests compare their results with Python's.

use crate::fixture::*;

#[test]
fn schema_cannot_call_the_functions() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    for sql in [
        "CREATE INDEX i ON t (quirelog_decimal(a, '+', 1))",
        "CREATE INDEX i ON t (a) WHERE quirelog_add_microseconds(a, 1) > a",
        "CREATE TABLE u (a CHECK (quirelog_decimal(a, '+', 1) > 0))",
        "CREATE TABLE u (a, b AS (quirelog_convert_time_zone(a, 'UTC', 'UTC')))",
        "CREATE VIEW v AS SELECT quirelog_decimal_sum(a) FROM t; SELECT * FROM v",
    ] {
        expect_sql_error(database.execute(sql), "unsafe use of quirelog_");
    }
}

#[test]
fn invalid_arguments_and_inexact_results_are_errors() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    for (call, expected_message) in [
        ("quirelog_decimal(1e14, '+', 0.1)", "15 digits"),
        ("quirelog_decimal(1e14, '*', 10)", "15 digits"),
        ("quirelog_decimal(1e-300, '*', 1e-300)", "15 digits"),
        ("quirelog_decimal(1, 'round', 1000000000)", "out of range"),
        ("quirelog_decimal(1, '^', 1)", "operator"),
        ("quirelog_decimal()", "pairs"),
        ("quirelog_decimal(1, '+')", "pairs"),
        (&format!("quirelog_decimal(1{})", ", '*', 1e300".repeat(17)), "up to 16"),
        ("quirelog_decimal_sum('1')", "finite number"),
        ("quirelog_decimal_avg(1e999)", "finite number"),
        ("quirelog_add_microseconds('0001-01-01', -1)", "before the year 1"),
        ("quirelog_add_microseconds('2027-02-30', 1)", "invalid timestamp"),
        ("quirelog_add_microseconds('2027-02-01 10:00+02:00', 1)", "without an offset"),
        ("quirelog_add_microseconds(hex(zeroblob(33)), 1)", "at most 64 bytes"),
        ("quirelog_convert_time_zone('2027-01-01', 'UTC', 'Europe/Atlantis')", "unknown time zone"),
        ("quirelog_convert_time_zone('2027-01-01', 'UTC', 'UTC+05:30')", "an offset such as +05:30"),
        ("quirelog_convert_time_zone('2027-01-01', 'GMT-2', 'UTC')", "unknown time zone"),
        ("quirelog_add_microseconds('2027-01-01 10:00:00.1234567', 1)", "fraction of a microsecond"),
        ("quirelog_add_microseconds('2016-12-31 23:59:60', 1)", "leap second"),
    ] {
        expect_sql_error(database.execute(&format!("SELECT {call}")), expected_message);
    }
}
