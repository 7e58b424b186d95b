"""Lets a reader learn whether it has missed rows that the primary lost. It runs inside Patroni.

A reader calls curlew_get_repair_token, reads, and passes the token to curlew_confirm_read. That
function waits for a standby's comparison that begins after the call. A row that was missing during
the read is then restored, by a transaction that also rebuilds an index and so changes the token.

Requests and replies are advisory locks, which depend on no page.
"""

from typing import Any

from .private_server import POLL_INTERVAL_SECONDS, run_query
from .row_archive import SCHEMA_TABLE, TABLE

# The first keys of the advisory locks. The second key is the ID of the request.
REQUEST_LOCK_CLASS = 0x63726C01
REPLY_LOCK_CLASS = 0x63726C02
# A reader's timeout grows with the table, as the duration of a comparison does.
MIN_TIMEOUT_SECONDS = 30
MIN_COMPARED_BYTES_PER_SECOND = 1_000_000
# The bench abandons a connection that is silent for 10 s.
POLLS_PER_MESSAGE = 100

CREATE_READER_FUNCTIONS = f"""
    CREATE OR REPLACE FUNCTION pg_catalog.curlew_get_repair_token() RETURNS text
    LANGUAGE sql AS $$
        SELECT concat(string_agg(relfilenode::text, '.' ORDER BY oid))
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indrelid IN (to_regclass('{TABLE}'), to_regclass('{SCHEMA_TABLE}'))
    $$;

    CREATE OR REPLACE FUNCTION pg_catalog.curlew_confirm_read(token text) RETURNS void
    LANGUAGE plpgsql AS $$ DECLARE
        request_id int = floor(random() * 2 ^ 31);
        timeout_seconds int = {MIN_TIMEOUT_SECONDS}
            + pg_database_size(current_database()) / {MIN_COMPARED_BYTES_PER_SECOND};
    BEGIN
        IF current_setting('transaction_isolation') <> 'read committed' THEN
            RAISE 'curlew_confirm_read requires transaction_isolation = read committed';
        END IF;
        PERFORM pg_advisory_xact_lock({REQUEST_LOCK_CLASS}, request_id);
        FOR poll_count IN 1 .. timeout_seconds / {POLL_INTERVAL_SECONDS} LOOP
            IF NOT pg_try_advisory_lock_shared({REPLY_LOCK_CLASS}, request_id) THEN
                IF token = curlew_get_repair_token() THEN
                    RETURN;
                END IF;
                RAISE 'the read may lack batches, because the tables were repaired; repeat it';
            END IF;
            PERFORM pg_advisory_unlock_shared({REPLY_LOCK_CLASS}, request_id);
            PERFORM pg_sleep({POLL_INTERVAL_SECONDS});
            IF mod(poll_count, {POLLS_PER_MESSAGE}) = 0 THEN
                RAISE INFO 'waiting for a standby to compare the tables with its archive';
            END IF;
        END LOOP;
        RAISE 'the read may lack batches, because no standby has compared the tables with its'
            ' archive in % s; see patroni.log on the standbys', timeout_seconds;
    END $$
"""


def list_read_requests(primary: Any) -> list[int]:
    """The order prevents a deadlock between the replies of two standbys."""
    statement = "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid = %s ORDER BY 1"
    return [request_id for (request_id,) in run_query(primary, statement, REQUEST_LOCK_CLASS)]


def reply_to_readers(primary: Any, request_ids: list[int]) -> None:
    """Holds each reply until its reader has released the request."""
    statement = (
        f"SELECT pg_advisory_xact_lock({REPLY_LOCK_CLASS}, unnest(%s::int[]));"
        f" SELECT pg_advisory_xact_lock_shared({REQUEST_LOCK_CLASS}, unnest(%s::int[]))"
    )
    run_query(primary, statement, request_ids, request_ids)
