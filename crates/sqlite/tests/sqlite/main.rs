mod capture;
mod failures;
mod fixture;
mod import;
mod isolation;
mod math;
mod random_sql;
mod sandbox;
