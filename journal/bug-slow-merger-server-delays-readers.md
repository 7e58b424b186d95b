# One merger's slow HTTP server delays every reader (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** readers and copies that fall further and further behind, by 29 s after 45 s if each request takes 1.2 s.
- **Cause.** A reader examines one slice at a time, and waits up to 2 s for every merger, even once it has a complete revision.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
