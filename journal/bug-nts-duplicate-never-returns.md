# A duplicate NTS entry discarded the keys of each new certificate

- **Found by** a model tester of [the fix that keeps working keys](bug-nts-renewal-discards-working-keys.md). No release had it.
- **Showed as** an entry that stayed a duplicate after its key server had returned with a new certificate and without the redirect.
- **Cause.** A certificate counted as not valid yet if it began after the last reply, and a duplicate is not polled.
- **Fix.** A requested renewal, as for a duplicate's check each minute, forgets the time of the last reply.
- **Test.** `RequestedRenewalAcceptsACertificateThatIsNewerThanTheLastReply`.
