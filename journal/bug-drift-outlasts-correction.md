# A drift of most servers cost answers for 5 minutes after its correction

**Partly fixed.** No answer is wrong.

- **Found by** a model tester of [the margins that a correction keeps](bug-correction-drops-shift-margins.md), on the real daemon.
- **Showed as** 319 s without answers. All servers had drifted by 20 ppm for 40 s, and were right after a reload.
- **Cause.** Each server's own drift limits were those of the lie, so its true time showed a shift every few exchanges until those limits had aged, which took 2 minutes. Each shift renewed the margin.
  The limits were learned again only after six shifts at *consecutive* exchanges.
- **Fix.** Shifts in one direction also form a series while they are at most 10 s apart.
- **Test.** `SettingsCorrectionTest.AnswersResumeWhenTheMarginsOfADriftExpire`.

| One-way delay | Seconds without answers after a reload and after a restart, before | After |
| --- | --- | --- |
| 15 us | 302, 310 | 185, 185 |
| 60 us | 270, 289 | 177, 185 |
| 200 us | 224, 220 | 224, 198 |

The 3 minutes stay. The same packets come from servers that were right before the reload and have begun to lie in turns.
