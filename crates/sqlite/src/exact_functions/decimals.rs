//! Decimal arithmetic on SQLite's numbers. A float stands for the decimal of 15 digits that is nearest to it.

use std::num::NonZeroU64;

use bigdecimal::{BigDecimal, RoundingMode, Zero};
use rusqlite::functions::{Aggregate, Context, WindowAggregate};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result};

use super::{FLAGS, create_error};

/// Every decimal of this many digits survives the conversion to a float and back.
const MAX_DIGIT_COUNT: NonZeroU64 = NonZeroU64::new(f64::DIGITS as u64).unwrap();
const MAX_MAGNITUDE: f64 = 1e15;
/// Bounds the size of intermediate results.
const MAX_OPERATOR_COUNT: usize = 16;

pub(super) fn install_functions(connection: &Connection) -> Result<()> {
    connection.create_scalar_function(c"quirelog_decimal", -1, FLAGS, apply_operators)?;
    connection.create_window_function(c"quirelog_decimal_sum", 1, FLAGS, Summation::Exact)?;
    connection.create_window_function(c"quirelog_decimal_rounded_sum", 1, FLAGS, Summation::Rounded)?;
    connection.create_window_function(c"quirelog_decimal_avg", 1, FLAGS, Summation::Average)
}

fn read_decimal(context: &Context<'_>, index: usize) -> Result<Option<BigDecimal>> {
    match context.get_raw(index) {
        ValueRef::Null => Ok(None),
        ValueRef::Integer(value) => Ok(Some(value.into())),
        ValueRef::Real(value) if value.is_finite() => format!("{value:.14e}").parse().map(Some).map_err(create_error),
        value => Err(create_error(format!("a decimal must be a finite number; this one is {}", value.data_type()))),
    }
}

fn convert_to_float(value: &BigDecimal) -> Result<f64> {
    let value = value.normalized();
    let float: f64 = value.to_scientific_notation().parse().map_err(create_error)?;
    if value.digits() > MAX_DIGIT_COUNT.get() || float.abs() >= MAX_MAGNITUDE || !(float.is_normal() || value.is_zero())
    {
        return Err(create_error(format!(
            "the decimal result {value} has more than the {MAX_DIGIT_COUNT} digits that SQLite can hold; round it"
        )));
    }
    Ok(float)
}

fn divide(dividend: &BigDecimal, divisor: &BigDecimal) -> BigDecimal {
    (dividend / divisor).with_precision_round(MAX_DIGIT_COUNT, RoundingMode::HalfUp)
}

/// Only the last result must fit a float, so that a long product can be rounded.
fn apply_operators(context: &mut Context<'_>) -> Result<Option<f64>> {
    if context.len().is_multiple_of(2) || context.len() / 2 > MAX_OPERATOR_COUNT {
        return Err(create_error(format!(
            "quirelog_decimal takes a number, and then up to {MAX_OPERATOR_COUNT} pairs of an operator and a number"
        )));
    }
    let Some(mut result) = read_decimal(context, 0)? else { return Ok(None) };
    for index in (2..context.len()).step_by(2) {
        let Some(operand) = read_decimal(context, index)? else { return Ok(None) };
        result = match context.get_raw(index - 1).as_str().unwrap_or_default() {
            "+" => result + operand,
            "-" => result - operand,
            "*" => result * operand,
            // As SQLite's own operators.
            "/" | "%" if operand.is_zero() => return Ok(None),
            "/" => divide(&result, &operand),
            "%" => result % operand,
            // The type bounds the number of zeros that this appends.
            "round" => result.with_scale_round(context.get::<i8>(index)?.into(), RoundingMode::HalfUp),
            "below" if result.abs() < operand => result,
            "below" => {
                let (result, limit) = (result.normalized().to_plain_string(), operand.normalized().to_plain_string());
                return Err(create_error(format!("the magnitude of the decimal {result} must be below {limit}")));
            }
            _ => return Err(create_error("an operator of quirelog_decimal must be +, -, *, /, %, round or below")),
        };
    }
    convert_to_float(&result).map(Some)
}

enum Summation {
    Exact,
    /// For quotients, each of which already has all 15 digits.
    Rounded,
    Average,
}

#[derive(Default)]
struct PartialSum {
    sum: BigDecimal,
    value_count: i64,
}

impl Aggregate<PartialSum, Option<f64>> for Summation {
    fn init(&self, _: &mut Context<'_>) -> Result<PartialSum> {
        Ok(PartialSum::default())
    }

    fn step(&self, context: &mut Context<'_>, state: &mut PartialSum) -> Result<()> {
        if let Some(value) = read_decimal(context, 0)? {
            state.sum += value;
            state.value_count += 1;
        }
        Ok(())
    }

    fn finalize(&self, _: &mut Context<'_>, mut state: Option<PartialSum>) -> Result<Option<f64>> {
        self.value(state.as_mut())
    }
}

impl WindowAggregate<PartialSum, Option<f64>> for Summation {
    fn value(&self, state: Option<&mut PartialSum>) -> Result<Option<f64>> {
        let Some(state) = state.filter(|state| state.value_count > 0) else { return Ok(None) };
        let result = match self {
            Self::Exact => &state.sum,
            Self::Rounded => &state.sum.with_precision_round(MAX_DIGIT_COUNT, RoundingMode::HalfUp),
            Self::Average => &divide(&state.sum, &state.value_count.into()),
        };
        convert_to_float(result).map(Some)
    }

    fn inverse(&self, context: &mut Context<'_>, state: &mut PartialSum) -> Result<()> {
        if let Some(value) = read_decimal(context, 0)? {
            state.sum -= value;
            state.value_count -= 1;
        }
        Ok(())
    }
}
