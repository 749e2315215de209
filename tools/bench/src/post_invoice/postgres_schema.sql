-- The same tables and statements as on Quirelog, keyed by ledger, and a journal for the idempotency keys.
CREATE TABLE journal (ledger_id int, idempotency_key uuid, PRIMARY KEY (ledger_id, idempotency_key));
CREATE TABLE invoice (
    ledger_id int, invoice_id bigint, customer_id int NOT NULL, amount bigint NOT NULL,
    PRIMARY KEY (ledger_id, invoice_id)
);
CREATE INDEX invoice_by_customer ON invoice (ledger_id, customer_id);
CREATE TABLE posting (ledger_id int NOT NULL, account_id int NOT NULL, invoice_id bigint NOT NULL, amount bigint NOT NULL);
CREATE INDEX posting_by_account ON posting (ledger_id, account_id);
-- The free space keeps balance updates on their page, so that they write no index entry.
CREATE TABLE account (
    ledger_id int, account_id int, balance bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (ledger_id, account_id)
) WITH (fillfactor = 50);

CREATE PROCEDURE create_ledgers(ledger_count int) LANGUAGE sql AS $$
    INSERT INTO account (ledger_id, account_id) SELECT n / 3, n % 3 + 1 FROM generate_series(0, 3 * ledger_count - 1) n
$$;

-- The row locks are taken last and in one order, so they are held briefly and cannot deadlock.
CREATE FUNCTION post_invoice(
    ledger int, step_key uuid, invoice_number bigint, customer int, gross bigint, revenue bigint, tax bigint
) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO journal VALUES (ledger, step_key) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        INSERT INTO invoice VALUES (ledger, invoice_number, customer, gross);
        INSERT INTO posting VALUES
            (ledger, 1, invoice_number, gross), (ledger, 2, invoice_number, revenue), (ledger, 3, invoice_number, tax);
        UPDATE account SET balance = balance + gross WHERE ledger_id = ledger AND account_id = 1;
        UPDATE account SET balance = balance + revenue WHERE ledger_id = ledger AND account_id = 2;
        UPDATE account SET balance = balance + tax WHERE ledger_id = ledger AND account_id = 3;
    END IF;
END $$;

-- Aging inserts the rows of many steps at once, with the indexes in place, and sets the balances at the end.
CREATE PROCEDURE load_invoices(
    ledgers bigint[], step_keys uuid[], invoice_numbers bigint[], customers bigint[], revenues bigint[], taxes bigint[]
) LANGUAGE sql AS $$
    INSERT INTO journal SELECT * FROM unnest(ledgers, step_keys);
    INSERT INTO invoice SELECT ledger, invoice_number, customer, -revenue - tax
    FROM unnest(ledgers, invoice_numbers, customers, revenues, taxes) step (ledger, invoice_number, customer, revenue, tax);
    INSERT INTO posting SELECT ledger, account_id, invoice_number, amount
    FROM unnest(ledgers, invoice_numbers, revenues, taxes) step (ledger, invoice_number, revenue, tax),
        LATERAL (VALUES (1, -revenue - tax), (2, revenue), (3, tax)) line (account_id, amount);
$$;

CREATE PROCEDURE compute_balances() LANGUAGE sql AS $$
    UPDATE account SET balance = total
    FROM (SELECT ledger_id, account_id, sum(amount) total FROM posting GROUP BY 1, 2) totals
    WHERE (account.ledger_id, account.account_id) = (totals.ledger_id, totals.account_id)
$$;
