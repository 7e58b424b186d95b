# `CurlewServerUnreachable` fired for servers that answered (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** that alert for three of six servers, while they lied by 200 ms.
- **Cause.** A contradiction discards exchanges, and a server without any has the verdict `silent`.
- **Fix.** The rule omits a path whose fault is the contradiction. `curlewctl sources` still shows `silent` then.
- **Test.** "a server whose exchanges a contradiction has discarded is not unreachable" in `alerts_test.yml`.
