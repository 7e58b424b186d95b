"""Lets a reader learn whether it has missed rows that the primary lost. It runs inside Patroni.

A reader calls curlew_get_repair_token, reads, and passes the token to curlew_confirm_read. That
function waits for comparisons that begin after the call. A row that was missing during the read is
then restored, by a transaction that also rebuilds an index and so changes the token.

Both the primary's node and a standby must reply. The primary's archive is on the disk that may have
lost the rows, and a standby may have copied the primary after the loss.

Requests and replies are advisory locks, which depend on no page.
"""

from typing import Any

from .private_server import POLL_INTERVAL_SECONDS, run_query
from .row_archive import SCHEMA_TABLE, TABLE

# The first keys of the advisory locks. The second key is the ID of the request.
REQUEST_LOCK_CLASS = 0x63726C01
PRIMARY_REPLY_LOCK_CLASS = 0x63726C02
STANDBY_REPLY_LOCK_CLASS = 0x63726C03
# A reader that misses a reply gets the next.
REPLY_SECONDS = 5 * POLL_INTERVAL_SECONDS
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
        pending_classes int[] = ARRAY[{PRIMARY_REPLY_LOCK_CLASS}, {STANDBY_REPLY_LOCK_CLASS}];
        lock_class int;
        timeout_seconds int = {MIN_TIMEOUT_SECONDS}
            + pg_database_size(current_database()) / {MIN_COMPARED_BYTES_PER_SECOND};
    BEGIN
        IF current_setting('transaction_isolation') <> 'read committed' THEN
            RAISE 'curlew_confirm_read requires transaction_isolation = read committed';
        END IF;
        PERFORM pg_advisory_xact_lock({REQUEST_LOCK_CLASS}, request_id);
        FOR poll_count IN 1 .. timeout_seconds / {POLL_INTERVAL_SECONDS} LOOP
            FOREACH lock_class IN ARRAY pending_classes LOOP
                IF pg_try_advisory_lock_shared(lock_class, request_id) THEN
                    PERFORM pg_advisory_unlock_shared(lock_class, request_id);
                ELSE
                    pending_classes = array_remove(pending_classes, lock_class);
                END IF;
            END LOOP;
            IF cardinality(pending_classes) = 0 THEN
                IF token = curlew_get_repair_token() THEN
                    RETURN;
                END IF;
                RAISE 'the read may lack batches, because the tables were repaired; repeat it';
            END IF;
            PERFORM pg_sleep({POLL_INTERVAL_SECONDS});
            IF mod(poll_count, {POLLS_PER_MESSAGE}) = 0 THEN
                RAISE INFO 'waiting for the nodes to compare the tables with their archives';
            END IF;
        END LOOP;
        RAISE 'the read may lack batches, because the nodes have not compared the tables with'
            ' their archives in % s; see their patroni.log', timeout_seconds;
    END $$
"""


def list_read_requests(primary: Any) -> list[int]:
    """The order prevents a deadlock between the replies of two standbys."""
    statement = "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid = %s ORDER BY 1"
    return [request_id for (request_id,) in run_query(primary, statement, REQUEST_LOCK_CLASS)]


def reply_to_readers(primary: Any, request_ids: list[int], is_leader: bool) -> None:
    lock_class = PRIMARY_REPLY_LOCK_CLASS if is_leader else STANDBY_REPLY_LOCK_CLASS
    statement = "SELECT pg_advisory_xact_lock(%s, unnest(%s::int[])); SELECT pg_sleep(%s)"
    run_query(primary, statement, lock_class, request_ids, REPLY_SECONDS)
