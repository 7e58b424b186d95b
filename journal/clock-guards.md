# VMClock, and the remaining gaps in the guards

Six open bugs let a host serve a wrong or an earlier time. Each had two worlds with the same inputs, so each fix either adds an
input or chooses the safe world at a stated cost.

**Closes:** `bug-counter-jump.md` where there is a VMClock, `bug-majority-advances-in-steps.md`, `bug-crash-forgets-leap-second.md`,
`bug-counter-jump-lowers-served-time.md`, `bug-two-pages-of-one-path.md` and `bug-ceiling-without-a-disk.md`.

## VMClock

**Invariant: no read or conversion uses a segment under a marker other than the one that the daemon verified it with.**

| Option | Result |
| --- | --- |
| Only the daemon checks the marker | Wrong answers until its next event, and for the whole holdover without a daemon. It remains the fallback for a reader without the device. |
| The marker is part of `counter_key` | No new field, but released readers accept any key of a locked page, and the key is stored in other files. |
| Readers with a VMClock always take the out-of-line read | Slower on exactly the cloud machines that have one. |
| **A flag in `writer_state`, and a record behind the page** | Chosen. The inline read already tests that word, so a host without the device runs no added instruction. |

The record lies in the page file's last memory page, so a reader that mapped 8,256 bytes sees it when a later daemon extends the file.

A stamp writer converts counter values some milliseconds later, when the daemon may have accepted the new marker. A segment that starts at the
daemon's reaction would then date the events in between on the old lines. It starts at the last verified counter value instead. The cost is that the history
shows no answer for up to one event interval in which readers had one, or for the whole downtime of a dead daemon.

The marker is one aligned word, so the sequence count is not read. A reader must not wait for a hypervisor that updates the other fields.

A freeze of 2 ms in a two-way detour gave wrong carried answers until over 3 s after the detour's end. With the marker it gives none.
No machine with the real device was available: all tests use a mapped file.

## The other guards

| Gap | Fix | Cost | Rejected |
| --- | --- | --- | --- |
| All servers step by under 1,000 s | `max_forward_jump`, 2 s on bare metal | A larger true correction needs consent. | 2 s after a suspend or a change of counter too: a real-time clock measures those to seconds at best. |
| A second crash forgets a disputed leap second | The inherited segment is published again, shortened | No answer during that one commit | Withdrawing it loses the holdover before midnight. |
| The counter jumps back unnoticed under a dead daemon | A first quorum that contradicts the page by over 5 ms must pass the end of its last segment. | Up to 141 s without answers, also after a short freeze in a downtime | Waiting only if the servers are behind: after a jump of -10 s, servers that are 5 s behind appear to be ahead. Waiting after any contradiction: a disproved declaration of 400 us at a restart then cost minutes. |
| A page in a moved directory keeps answering | A new page on a disk waits for that holdover. | About 3 minutes, unless the old directory is known to be deleted | See below. |
| Answers pass the saved ceiling | `durable_ceiling`, off by default | When on, 30 s of a failing disk are an outage. | On by default: that outage would prevent a fault that also needs a wrong system clock and three liars. |

A plain wait would have made each deletion of a runtime directory on a disk cost 3 minutes. A hard link from the state directory shows by its link count whether the
old directory still exists. Linking the page itself would even let the new daemon end its answers, but restoring a backup with `cp` would
then truncate the live page under its readers. The link is therefore to a small file with the directory's path. The first version also waited without that file, and for another path; a test that
stands in for a reboot with a new runtime directory then waited 169 s.

## What remains

| Limit | Why no host can tell |
| --- | --- |
| An unreported freeze, or a rate step beyond the envelope | See `bug-counter-jump.md`. The tests assert the recovery: 0.2 s after a freeze of 50 ms, 5 s after a step of 100 ppm. |
| The counter and the servers go back by the same amount, within 5 ms, under a dead daemon | The inputs are those of a shorter downtime. |
| A moved page that outlasts the wait, because its daemon served for over 30 s without a save | The calibration is that of a daemon that stopped earlier. |
| A moved page on tmpfs that the search does not reach, of release 0.5.0, or whose state directory was emptied | It looks deleted. |
| Three denials of a leap second in the last 40 s, and then an outage | Requiring later denials would cost each restart across an ordinary month end 3 s of answers. |

The daemon no longer writes a separate counter kind for a time namespace, nor guesses from the status file whether release 0.1.0 wrote a page.
Both served only a running process of that release.
