"""Usage: read_clock.py RUNTIME_DIR. Prints the counter and the stamp for each line of input."""

import sys

from curlew import Clock

if __name__ == "__main__":
    clock = Clock(sys.argv[1])
    for _ in sys.stdin:
        reading = clock.read()
        print(reading.counter, *(reading.stamp or ()), sep=",", flush=True)
