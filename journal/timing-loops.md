# Timing loops and errors that a server does not know

## The chrony feed

Two hosts fed their chronyd from `curlewd`, and each listed both chronyds and one reference. When the
reference stopped, both stayed `synchronized`. A `SOCK` sample has no stratum and no error, so a fed
chronyd claims stratum 1 and no root delay. NTP's two defences against loops, a growing stratum and a
growing distance, both restart there.

| Option | Result |
| --- | --- |
| Refuse every server with the reference ID `CRLW` | Not built. The hosts above would go into holdover as soon as chronyd selects the feed, with the reference still up. A second chronyd in the loop hides the ID. |
| Feed only below a 500 us bound, and add 500 us | Not built. It keeps fed servers usable, but a host with a wider bound would lose its feed. |
| Dither the samples until chronyd's own dispersion covers the bound | Not built. It degrades the system clock and depends on chronyd's filter length. |
| `delay 0.002 stratum 11` in the `refclock` line (chosen) | NTP carries both through any number of servers. Every descendant advertises at least 1 ms, to any client. |
| The client adds the missing 1 ms for `CRLW`, and for a reference ID that is its own address (chosen) | Covers the old line for loops through one chronyd, and through two back to the same host. |
| Fed servers count only while an independent one answers (chosen) | Holdover 8 s after the reference stopped. The added error alone keeps the bound true, but the quorum would stay fresh. |

The first own-address test included loopback. Every chronyd whose source was on 127.0.0.1 then looked
fed, and the test hosts never synchronized.

With the old `refclock` line, a longer loop has the packets of a healthy hierarchy. Only the feeding
host can cut it.

| Option | Result |
| --- | --- |
| Ask chronyd for its stratum | Not built. Its NTP and command ports may be closed or moved, and the answer comes only after the feed is selected. |
| Treat every secondary server as fed | Not built. Hosts with healthy stratum 2 servers would be unsynchronized. |
| Never feed until the line is found in chronyd's configuration | Not built. Every 0.1.0 feed would stop at the upgrade. |
| Without that line, feed only while every server traces to a primary one that this host polls (chosen) | A loop through three chronyds loses its feed at the first reply of the last. Hosts with stratum 1 servers keep theirs. |

The daemon reads the file, so it cannot see that chronyd has not been restarted since an edit.

## The kernel's maximum error

systemd-timesyncd and phc2sys write `maxerror = 0` at each update, and `curlew-server` advertised it.
The kernel adds exactly 500 us each second, so the value modulo 500 us shows whether the daemon wrote
zero, at any time and without state. The server now replies as unsynchronized in that case, unless
`--max-error` declares a limit.

One update in 500 of an honest daemon has that remainder too, as has an error below 1 us. The server is
then unusable until the next update, which a quorum tolerates. Always requiring `--max-error` was the
alternative; it would have stopped every working chronyd or ntpd set-up at the upgrade.
