# `check-config` warned of unauthenticated servers only beside an NTS server

- **Found by** a model tester of 0.6.0.
- **Showed as** no warning if only the last of six servers had a `key`, or if none had `nts` despite `nts_trusted_certificates`.
- **Cause and fix.** The warning required a server with `nts`. Any authenticated server, `key_file` or `nts_trusted_certificates` now enables it.
- **Test.** `test_check_config_warns_of_plain_servers_without_any_nts_server`.
