/** The tables of each ledger, as SQL and for Drizzle. */

import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const FIRST_MIGRATION = `
  CREATE TABLE posting (account TEXT NOT NULL, cents INTEGER NOT NULL, day TEXT NOT NULL DEFAULT CURRENT_DATE);
  CREATE TABLE invoice (number TEXT PRIMARY KEY, customer TEXT NOT NULL, open_cents INTEGER NOT NULL);
  CREATE TABLE bank_line (reference TEXT PRIMARY KEY, invoice_number TEXT REFERENCES invoice);
  CREATE TABLE closed_month (month TEXT PRIMARY KEY, profit_cents INTEGER NOT NULL);`;

export const invoices = sqliteTable("invoice", {
  number: text().primaryKey(),
  customer: text().notNull(),
  openCents: integer("open_cents").notNull(),
});

export const bankLines = sqliteTable("bank_line", {
  reference: text().primaryKey(),
  invoiceNumber: text("invoice_number"),
});
