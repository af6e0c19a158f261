# Compact entries

**The problem.** A logged entry took 58 bytes with the target's mix, and 66 with a date. From level 6 it takes 54 and 57, in the form that [format.md](../docs/design/format.md#compact-transfers) describes.
