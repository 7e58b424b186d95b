"""Makes the primary write each result row to its log as a message. It runs inside Patroni.

The message depends on no page, and the synchronous standby flushes it before the acknowledgement.
"""

from typing import Any

from .private_server import run_query
from .read_confirmation import CREATE_READER_FUNCTIONS
from .row_archive import SCHEMA_TABLE, TABLE

MESSAGE_PREFIX = "curlew-row"
SELECT_TABLES_WITHOUT_TRIGGER = f"""
    SELECT oid FROM pg_class WHERE oid IN (to_regclass('{TABLE}'), to_regclass('{SCHEMA_TABLE}'))
    EXCEPT SELECT tgrelid FROM pg_trigger WHERE tgfoid = to_regproc('pg_catalog.curlew_log_row')
"""
# A bench or pg_restore creates the tables, and the event trigger adds the row triggers at once.
# pg_dump omits pg_catalog, internal triggers and members of extensions, so dumps are unchanged.
CREATE_FUNCTIONS = f"""
    {CREATE_READER_FUNCTIONS};

    CREATE OR REPLACE FUNCTION pg_catalog.curlew_compute_digest(payload bytea) RETURNS text
    LANGUAGE plpgsql AS $$ BEGIN
        RETURN md5(payload);
    EXCEPTION WHEN internal_error THEN
        RETURN NULL;
    END $$;

    CREATE OR REPLACE FUNCTION pg_catalog.curlew_list_cached_pages() RETURNS SETOF record
    AS 'pg_buffercache', 'pg_buffercache_pages' LANGUAGE C;

    CREATE OR REPLACE FUNCTION pg_catalog.curlew_log_row() RETURNS trigger
    LANGUAGE plpgsql SET bytea_output = hex AS $$ BEGIN
        PERFORM pg_logical_emit_message(true, '{MESSAGE_PREFIX}', to_json(NEW)::text);
        RETURN NULL;
    END $$;

    CREATE OR REPLACE PROCEDURE pg_catalog.curlew_add_triggers()
    LANGUAGE plpgsql AS $$ DECLARE relation regclass; BEGIN
        FOR relation IN {SELECT_TABLES_WITHOUT_TRIGGER} LOOP
            EXECUTE format('CREATE TRIGGER curlew_log_row AFTER INSERT OR UPDATE ON %s'
                ' FOR EACH ROW EXECUTE FUNCTION curlew_log_row()', relation);
            UPDATE pg_trigger SET tgisinternal = true
            WHERE tgrelid = relation AND tgname = 'curlew_log_row';
        END LOOP;
    END $$;

    CREATE OR REPLACE FUNCTION pg_catalog.curlew_handle_new_table() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
        CALL curlew_add_triggers();
    END $$;

    CREATE EVENT TRIGGER curlew_handle_new_table ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'ALTER TABLE')
    EXECUTE FUNCTION curlew_handle_new_table();
    ALTER EXTENSION plpgsql ADD EVENT TRIGGER curlew_handle_new_table
"""
# One transaction creates all these objects.
SELECT_OBJECTS = """
    SELECT to_regproc('pg_catalog.curlew_compute_digest'),
        to_regproc('pg_catalog.curlew_list_cached_pages'),
        to_regproc('pg_catalog.curlew_log_row'),
        to_regproc('pg_catalog.curlew_add_triggers'),
        to_regproc('pg_catalog.curlew_handle_new_table'),
        to_regproc('pg_catalog.curlew_get_repair_token'),
        to_regproc('pg_catalog.curlew_confirm_read'),
        (SELECT oid FROM pg_event_trigger WHERE evtname = 'curlew_handle_new_table')
"""
# Index entries and triggers may still refer to a lost function.
REMOVE_REFERENCES = f"""
    REINDEX TABLE pg_proc; REINDEX TABLE pg_event_trigger;
    DROP TRIGGER IF EXISTS curlew_log_row ON {TABLE};
    DROP TRIGGER IF EXISTS curlew_log_row ON {SCHEMA_TABLE};
    DO $$ BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'curlew_handle_new_table') THEN
            ALTER EXTENSION plpgsql DROP EVENT TRIGGER curlew_handle_new_table;
            DROP EVENT TRIGGER curlew_handle_new_table;
        END IF;
    END $$
"""
ADD_TRIGGERS = "CALL curlew_add_triggers()"
TERMINATE_WRITERS = f"""
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE datname = current_database() AND mode = 'RowExclusiveLock'
    AND relation IN (to_regclass('{TABLE}'), to_regclass('{SCHEMA_TABLE}'))
"""
PREDATES_STANDBY = (
    "xact_start < ANY (SELECT backend_start FROM pg_stat_replication WHERE application_name = %s)"
)


def has_lost_functions(connection: Any) -> bool:
    (objects,) = run_query(connection, SELECT_OBJECTS)
    return any(objects) and not all(objects)


def install_triggers(connection: Any) -> None:
    """Also replaces triggers that a damaged page has lost, and that an index still refers to."""
    (objects,) = run_query(connection, SELECT_OBJECTS)
    if not all(objects):
        cleanup = f"{TERMINATE_WRITERS}; {REMOVE_REFERENCES};" if any(objects) else ""
        run_query(connection, f"{cleanup} {CREATE_FUNCTIONS}; {TERMINATE_WRITERS}; {ADD_TRIGGERS}")
    elif run_query(connection, SELECT_TABLES_WITHOUT_TRIGGER):
        run_query(connection, f"REINDEX TABLE pg_trigger; {TERMINATE_WRITERS}; {ADD_TRIGGERS}")


def prepare_row_logging(connection: Any, standby_name: str) -> None:
    """Afterwards the log of `standby_name` has the messages of each commit that it confirms.

    Commits must be blocked. A writer that predates the triggers or the standby's copy is
    terminated, and its retry logs the row again.
    """
    run_query(connection, "SET synchronous_commit = local; SET statement_timeout = '2s'")
    install_triggers(connection)
    run_query(connection, f"{TERMINATE_WRITERS} AND {PREDATES_STANDBY}", standby_name)
