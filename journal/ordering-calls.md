# Ordering calls and the bindings

**Problem.** A database that orders commits by `now()` stops in every detour, because there is no answer past 1 ms. It needs no time,
only certain comparisons, and the page already has the proved interval at any width.

**Invariant.** Each call's claim follows from one proved interval at a counter value inside the call.

| Choice | Alternatives, and why not |
| --- | --- |
| Start from `read()`, and fall back to the wide interval | Always evaluating the wide interval copies a segment: 370 against 57 ns. It would also need a second copy of the reader's checks. |
| Never use a `route_compensated` end | A commit that is misordered cannot be taken back. The price is the page's rounded margin, up to four times the proved width. |
| The timestamp is the late end plus 1 ns, and may decrease | A monotonic one needs shared writable state, and a wide interval would delay every later commit of the host. |
| Sleep, then spin for 0.2 ms | A sleep alone overshoots by the 50 us timer slack and the wakeup. A spin alone takes a core for a whole detour's wait. |
| JNI | Java 17's foreign function interface is an incubator module, and JNA is a dependency with a cost for each array. |

A first version took a thread's `LastAnswer` sentinel for evidence of a backward counter jump. A thread that has never had an answer has that sentinel too,
so a host that started behind a detour got no timestamp. The rule is now that an answer which the page has and `read()` withholds ends the calls too.
