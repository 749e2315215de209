//! SQLite's math functions, which its bundled build leaves out.
//!
//! A library cannot set a compile option of its dependency, and a session's SQL must not depend on how its owner was
//! built. Results equal SQLite's bit for bit, because an imported index may hold them. SQLite turns NaN into NULL.

use std::f64::consts::PI;
use std::ffi::{CStr, c_int};

use rusqlite::ffi;

use super::create_function;

// The standard library approximates these three instead of calling the C library, as SQLite does.
unsafe extern "C" {
    safe fn acosh(value: f64) -> f64;
    safe fn asinh(value: f64) -> f64;
    safe fn atanh(value: f64) -> f64;
}

enum Function {
    Constant(f64),
    /// Returns an integer argument unchanged.
    Rounding(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

static FUNCTIONS: [(&CStr, Function); 30] = [
    (c"pi", Function::Constant(PI)),
    (c"ceil", Function::Rounding(f64::ceil)),
    (c"ceiling", Function::Rounding(f64::ceil)),
    (c"floor", Function::Rounding(f64::floor)),
    (c"trunc", Function::Rounding(f64::trunc)),
    (c"ln", Function::Unary(|value| require_positive(value).ln())),
    (c"log", Function::Unary(|value| require_positive(value).log10())),
    (c"log10", Function::Unary(|value| require_positive(value).log10())),
    (c"log2", Function::Unary(|value| require_positive(value).log2())),
    (c"log", Function::Binary(compute_logarithm)),
    (c"exp", Function::Unary(f64::exp)),
    (c"pow", Function::Binary(f64::powf)),
    (c"power", Function::Binary(f64::powf)),
    (c"sqrt", Function::Unary(f64::sqrt)),
    (c"mod", Function::Binary(|dividend, divisor| dividend % divisor)),
    (c"radians", Function::Unary(|value| value * (PI / 180.0))),
    (c"degrees", Function::Unary(|value| value * (180.0 / PI))),
    (c"cos", Function::Unary(f64::cos)),
    (c"sin", Function::Unary(f64::sin)),
    (c"tan", Function::Unary(f64::tan)),
    (c"acos", Function::Unary(f64::acos)),
    (c"asin", Function::Unary(f64::asin)),
    (c"atan", Function::Unary(f64::atan)),
    (c"atan2", Function::Binary(f64::atan2)),
    (c"cosh", Function::Unary(f64::cosh)),
    (c"sinh", Function::Unary(f64::sinh)),
    (c"tanh", Function::Unary(f64::tanh)),
    (c"acosh", Function::Unary(|value| acosh(value))),
    (c"asinh", Function::Unary(|value| asinh(value))),
    (c"atanh", Function::Unary(|value| atanh(value))),
];

fn require_positive(value: f64) -> f64 {
    if value > 0.0 { value } else { f64::NAN }
}

fn compute_logarithm(base: f64, value: f64) -> f64 {
    if base == 1.0 { f64::NAN } else { require_positive(value).ln() / require_positive(base).ln() }
}

pub(crate) fn list_math_function_names() -> impl Iterator<Item = String> {
    FUNCTIONS.iter().map(|(name, _)| name.to_string_lossy().into())
}

/// # Safety
/// `database` must be open.
pub(super) unsafe fn install_math_functions(database: *mut ffi::sqlite3) -> rusqlite::Result<()> {
    FUNCTIONS.iter().try_for_each(|(name, function)| {
        let argument_count = match function {
            Function::Constant(_) => 0,
            Function::Rounding(_) | Function::Unary(_) => 1,
            Function::Binary(_) => 2,
        };
        // SAFETY: guaranteed by the caller; `function` is static.
        unsafe { create_function(database, name, argument_count, ffi::SQLITE_DETERMINISTIC, function, call_function) }
    })
}

unsafe extern "C" fn call_function(call: *mut ffi::sqlite3_context, _: c_int, arguments: *mut *mut ffi::sqlite3_value) {
    // SAFETY: `call` is valid during this call, its user data is a static `Function`, and `arguments` has as many
    // values as that function was registered with.
    unsafe {
        // This also converts text that looks like a number.
        let get_type = |index| ffi::sqlite3_value_numeric_type(*arguments.add(index));
        let get_number = |index| {
            matches!(get_type(index), ffi::SQLITE_INTEGER | ffi::SQLITE_FLOAT)
                .then(|| ffi::sqlite3_value_double(*arguments.add(index)))
        };
        let result = match &*ffi::sqlite3_user_data(call).cast::<Function>() {
            Function::Constant(value) => Some(*value),
            Function::Rounding(_) if get_type(0) == ffi::SQLITE_INTEGER => {
                return ffi::sqlite3_result_int64(call, ffi::sqlite3_value_int64(*arguments));
            }
            Function::Rounding(compute) | Function::Unary(compute) => get_number(0).map(compute),
            Function::Binary(compute) => get_number(0).zip(get_number(1)).map(|(left, right)| compute(left, right)),
        };
        if let Some(result) = result {
            ffi::sqlite3_result_double(call, result);
        }
    }
}
