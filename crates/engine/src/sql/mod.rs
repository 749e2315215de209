//! Statements, values and results in their JSON form.

mod adjacent_drops;
mod execute;
mod introspection;
mod parameters;
mod script;
mod statement;
mod text;
mod value;

pub(crate) use execute::{add_statement_index, execute_and_locate_violation, execute_statement};
pub use execute::{execute_statements, execute_statements_with_binding, restore_results, shorten_results};
pub use parameters::ArrayBinding;
pub use quirelog_api::sql::Statement;
pub(crate) use script::{execute_registered_script, execute_script};
pub use statement::{check_statement_count, extend_hash_with_statements, hash_statements, validate_statements};
