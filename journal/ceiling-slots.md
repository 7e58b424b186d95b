# What a slot of the ceiling must carry

## Problem

[The slots](durable-ceiling.md) permit answers while no calibration can be written. They were built as a copy of one number, but a save is also the record of what the host must not do,
and a load now has two sources that fail separately. Model testers found seven bugs in that gap within an hour.

## Invariant

**An answer needs a record that is known to be durable. A start has every restriction of the newest such record, and everything learned that the calibration holds, or it waits.**

| Part | Mechanism | Bug |
| --- | --- | --- |
| Known to be durable | A file of this boot counts only up to the ceiling that the runtime directory records as durable, or the end of a segment on the page, until this daemon's first save. | [Unsynced ceiling](bug-restart-trusts-unsynced-ceiling.md) |
| | A jump waits for a save, because a start without the page knows only the saved answer. | [Unsaved jump](bug-lost-page-forgets-unsaved-jump.md) |
| Every restriction | A slot has the whole header and each distrusted declaration. If they do not fit, it is not written, and the answers end. | [Forgotten distrust](bug-slot-forgets-distrust.md) |
| The newest | A slot has the checksum of the calibration that it follows. Sequence numbers order the records that share it. | [Forgotten consent](bug-slot-forgets-consent.md) |
| Everything learned | The calibration's state applies as one from an earlier boot, unless it is current. | [Hidden calibration](bug-slot-hides-unlearned-calibration.md) |
| Or it waits | A disk fault that hides either source keeps the load pending, and each replaced directory is loaded. | [Read error](bug-read-error-exposes-stale-ceiling.md), [late mount](bug-late-directory-loses-calibration.md) |

## Options

| Option | Why not |
| --- | --- |
| The whole calibration in each slot | It can have 4 MiB, and a write that spans sectors can tear. |
| A sync of the loaded files | One that succeeds after a failed one proves nothing. |
| No answer before each daemon's first save | After a restart with other settings, a save of over 1.5 s would be an outage. |

## Cost

- A restart without its runtime directory waits for one save, as a boot does. So does the first answer after a forward jump, or after an outage of over about 20 minutes.
- The open file `ceiling` keeps the state disk from being remounted read-only under a running daemon.
- A lasting read error in `ceiling` stops the answers of a new boot until the file is deleted. The alarm `calibration_rejected` names it.
- After a reboot on a full disk, the host resumes from the calibration's rate and baseline, although the slot's rate is newer.
