#!/usr/bin/env python3
"""Rebuilds a site's two blank disks under load, and prints when they vote, when they are whole, and what payments felt.

The ledger is a hundredth of the largest that mendlog aims at: 10 million accounts and 200 million entries.
This is run.py with other defaults, and takes all of its options.
"""

import sys

import run

DEFAULTS = ["--history=200000000", "--rate=231000", "--seconds=90", "--site-returns-at=12", "--blank"]

if __name__ == "__main__":
    sys.argv[1:1] = DEFAULTS
    sys.exit(run.main())
