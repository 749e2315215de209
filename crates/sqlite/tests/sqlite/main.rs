mod capture;
mod failures;
mod fixture;
mod import;
mod isolation;
mod random_sql;
mod sandbox;
