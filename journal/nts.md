# NTS

## Problem

With shared symmetric keys, any host can forge all six servers to every other host. NTS (RFC 8915) fixes
that, but brings TLS, certificates that need a date, and cookies that run out, into a daemon that must
never block, may boot with any system time, and polls up to 100 times a second.

## Where it lives

| Option | Result |
| --- | --- |
| Inside `ClientAssociation`, like the MAC | Not built. The host has no I/O, so handshakes would need new actions in all three drivers, and each simulated packet a buffer of 1,200 bytes in place of 96. |
| **Between the host and the socket** | The host sees plain packets, so interleaved mode, the fine root distance, pairs and ports needed no change. The transport reads the send time after the encryption, and the receive time before the decryption. |

A rejected reply reaches the host as a crypto-NAK, so it is counted like a wrong MAC without a second set
of counters. A session belongs to a name, an address and a set of trusted certificates, and not to a socket.

OpenSSL does TLS, because the project already links it. Its AES-SIV fails on an empty plaintext in version
3.0, and every request has one, so Nettle does that.

## Certificates without a clock

| Option | Fails when |
| --- | --- |
| The system clock | It is wrong: the host never synchronizes, or accepts a long-expired certificate. |
| No check of dates until the first synchronization, as with chrony's `nocerttimecheck` | Any expired key is accepted at each boot, with any time. |
| The system clock as a lower limit only | It is in the future. |
| **The time in each reply, and the last voted time** | An expired key is stolen, and the host has not synchronized since the expiry. That server is then one liar. |

The chain is verified for 1970 with "not yet valid" ignored, and not with `X509_V_FLAG_NO_CHECK_TIME`.
The intent is that OpenSSL then selects the latest of several reissued roots; no test covers that.

## Cookies

Eight cookies last 80 ms at the fastest polls. If running out forced a handshake, each short outage would send
the whole fleet to the key servers, so the last cookie is reused, as section 5.7 permits. Requesting every
missing cookie would lengthen the second request of each pair by 104 bytes. The client therefore counts the
outstanding requests, and asks for at most one extra cookie.

The key server may name another NTP server. The vote stays with the configured address, since otherwise a
liar could name an honest server and merge with its vote.

## Measurements

All on a shared 32-core virtual machine with a load of 16 to 40.

| Daemon | Median bound: plain, added by NTS (us) | Added CPU time of an exchange: `curlewd`, chronyd (us) |
| --- | --- | --- |
| With single requests, 5 of each kind | 31.5, -1.2 | 25, 18 |
| With single requests, 8 of each kind | 27.1, 0.4 | 37, 32 |
| With paired requests, 8 of each kind | 10.4, 0.3 | 20, 20 |
| The same | 11.4, 0.6 | 25, 24 |
| The same | 10.0, 0.4 | 17, 24 |

The added CPU time is 0.02% of a core at six requests a second, so the packet path keeps its few allocations.

- 100 daemons with six chronyd servers made 100 handshakes with each server at their first start. They made
  none after being killed and restarted, and none after the servers restarted with `ntsdumpdir`. A handshake
  took about 6 ms of the daemon's CPU time.
- Through a relay with 65 paired requests a second from 37 source ports, no cookie was reused and no placeholder sent.
  With 20% loss, one request in four had a placeholder. A 4 s outage needed no handshake.
- With `ntsrotate 2`, a running daemon needs no second handshake. One that is paused for 7 s gets NAKs and
  needs one, which shows that the keys do rotate in the test.
- `strace` of a handshake with the system's store showed no system call or address family that the unit's
  sandbox denies. The unit itself was not run under systemd.
