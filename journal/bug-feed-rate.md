# The chrony feed sent fewer than one sample a second

The model tester of the network counted 47 samples in a minute with `poll_interval = "2s"`. A sample leaves with each
status update, which waited for the next wake-up. With `chrony_socket`, the event loop now wakes for it, which costs at
most one wake-up a second.

Test: `test_the_feed_sends_a_sample_each_second_between_slow_polls`.
