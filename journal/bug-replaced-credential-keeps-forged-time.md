# A replaced secret, authority or NIC setting kept the wrong time

- **Found by** a model tester of 0.6.0.
- **Showed as** wrong answers for the rest of the window, after a reload with another key secret or other trusted certificates, or a restart without `trust_nic_clock`.
- **Cause.** No record had these settings.
- **Fix.** They are terms of each exchange, with a digest for the secret and the certificates. See [the settings record](settings-record.md).
- **Test.** `SettingsChangeTest` for `key_file`, `nts_trusted_certificates` and the NIC keys.
