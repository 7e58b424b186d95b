# Shared votes were not explained, also after an upgrade with a pool name

The model tester of the identity fixes found that the text of `curlewctl sources` showed no shared vote of an accepted server. It also upgraded
0.4.0 with a pool name: the host lost its quorum, `check-config` said `valid`, and neither the log's warnings nor `status` gave the cause.

The text omitted the reason of every accepted server and of every server with a link error, and a `group` had no reason at all. It now prints each. `status` has
the row `Votes`, with the count, the cause and the remedy. The log has the same text, as a warning if no quorum is possible. `check-config` resolves
the names and warns with it too, which can take 2 s.

The upgrade still needs `pool = true`. Three names of a pool and three names of one machine give the same lookups, so taking 0.4.0's guess from its
calibration would keep [its wrong answers](bug-lookups-give-one-machine-two-votes.md). No gap is needed, though: a running 0.4.0 does not read the edited
file, and refuses a reload without harm. It cannot be restarted between the edit and the upgrade.

Tests, in `test_server_names.py`: `test_sources_and_status_explain_the_shared_vote_of_accepted_servers`,
`test_undeclared_pool_is_reported_by_check_config_the_log_and_status` and `test_pool_is_declared_while_the_previous_release_runs`.
