# The writer acts on files, and its first error is final

## The problem

The writer renamed by path, took read errors for absence, and kept a sync's failure in one file's object. Each lost closed or flushed events without an error.

## The invariant

*Every name operation is relative to the directory's descriptor. No read error counts as "absent". After a failure the writer confirms nothing and raises no watermark.*
It also checks, before each write and sync, that its file has a link and the expected size.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the next file number is | In `.NAME.next` and in the attribute | The attribute alone is lost by `tar` and unreadable in a drop directory. The file only for such directories was built first, and missed the backup. The file alone is lost when all files are removed. |
| What retries a refused event | The same identifier with the same stamp or counter | An explicit call would be a new interface. An identifier alone may name an instrument. |
| Who records refusals that no event follows | The sync thread, through two counters | A lock would enter the append. Holding the watermark would stop the stream for an idle writer. |
| Events after a suspend or a freeze | They wait up to 5 s for the next estimate. After that, or with a half-full buffer, they get the previous estimate plus the suspended time. | Counter events: a file has one reference point, which precedes the suspend. |
| A caller's clock on a replaced page | The append compares the counter kinds, and the conversion thread makes it compare again. | A kind in each buffered event would not give the event a value of the right counter. |

Events that outlast that wait are [dated before a freeze](bug-flush-dates-events-before-freeze.md), because no clock of the host has counted it. They have no interval.
Up to 20 ms of events from before a suspend can be dated after it.

## Cost

`append_event` costs the same; [the host's completeness](host-completeness.md#cost) has the measurement. A kill during the wait for an estimate loses the unflushed events of that wait.
