# curlew-server dropped replies when its send buffer was full

The model tester of the network made 400 of 4,000 hosts ignore ARP. Their replies waited in the kernel, filled the
default send buffers, and the other hosts lost 9% of theirs. A burst on a 100 Mbit/s link did the same.

The send buffers are now sized like the receive buffers, and the server opens more sockets if `net.core.wmem_max` is
low. The kernel uses that memory only while replies wait.

Test: `tests/system/test_server_send_buffer.py`.
