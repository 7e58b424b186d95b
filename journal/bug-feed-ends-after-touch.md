# `chmod` or `touch` of `chrony_config` ended the feed

The model tester of the network fixes changed only the file's metadata. After the next restart of `curlewd`, chronyd got no sample.

`curlewd` [refuses a socket that is older than the file's last change](bug-feed-to-unrestarted-chronyd.md), and knew only in memory that this socket had passed
before. It now records the socket's creation time in the runtime file `chrony`.

A change between chronyd's start and the first check still asks for a restart of chronyd. The timestamps after `chmod` equal those after `cp -p` of another
text, and feeding an unmarked chronyd can form a timing loop.

Test: `test_the_feed_outlasts_new_timestamps_of_an_unchanged_file`.
