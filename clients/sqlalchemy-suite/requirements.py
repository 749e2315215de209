"""What the suite may assume. By default it skips every optional feature."""

from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements

SUPPORTED_FEATURES = """
    aggregate_order_by autocommit boolean_col_expressions check_constraint_reflection computed_columns
    computed_columns_reflect_persisted computed_columns_stored computed_columns_virtual create_table_as
    create_temp_table_as ctes ctes_with_update_delete ctes_with_values date_historic datetime_historic datetime_literals
    dbapi_lastrowid deferrable_fks emulated_lastrowid except_ expression_server_defaults
    fk_constraint_option_reflection_ondelete_noaction fk_constraint_option_reflection_ondelete_restrict
    fk_constraint_option_reflection_onupdate_restrict foreign_key_constraint_name_reflection
    foreign_key_constraint_option_reflection_ondelete foreign_key_constraint_option_reflection_onupdate
    index_ddl_if_exists indexes_check_column_order indexes_with_expressions inline_check_constraint_reflection intersect
    isolation_level json_type legacy_unconditional_json_extract mod_operator_as_percent_sign nullsordering nvarchar_types
    order_by_label_with_expression percent_schema_names precision_numerics_enotation_small reflect_table_options
    reflects_pk_names repeated_column_foreign_keys repeated_remote_col_foreign_keys savepoints server_defaults
    skip_autocommit_rollback supports_bitwise_and supports_bitwise_not supports_bitwise_or supports_bitwise_shift
    table_ddl_if_exists timestamp_microseconds tuple_in unicode_ddl update_from views window_functions window_range
    window_range_numeric
""".split()
UNSUPPORTED_FEATURES = """
    implicitly_named_constraints schemas temp_table_reflection
    parens_in_union_contained_select_w_limit_offset parens_in_union_contained_select_wo_limit_offset
""".split()


class Requirements(SuiteRequirements):
    def get_isolation_levels(self, config: object) -> dict[str, object]:
        return {"default": "SERIALIZABLE", "supported": ["SERIALIZABLE", "AUTOCOMMIT"]}


for feature in SUPPORTED_FEATURES + UNSUPPORTED_FEATURES:
    assert hasattr(SuiteRequirements, feature), feature
    setattr(Requirements, feature, exclusions.open() if feature in SUPPORTED_FEATURES else exclusions.closed())
