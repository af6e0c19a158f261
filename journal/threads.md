# Threads

**The problem.** A payment crosses many threads on its way to four disks and back. The first profile of one
replica's front door, at 25,000 single transfers a second, showed 35 µs of processor for each, where an echo server
takes 9. Over half was in the kernel, and the top line was the scheduler: in this virtual machine a thread that
sleeps and wakes costs tens of microseconds. So the thing to count is wake-ups, and not instructions.

**How these were measured.** On a 32-core machine that others kept overloaded, with 15 to 200 threads runnable.
The same build gave a median of 5 ms or of 30 from one minute to the next, and the first comparisons, made one after
the other, said nothing. Unless noted, the two sides of each comparison below ran *at the same time*, for nine seconds.
Trust the differences and not the figures.

## The driver shares a thread with the live links

At first the driver had a thread of its own, on a condition variable, and another thread decoded and encoded. A
payment through a backup makes four trips between replicas (forward, prepare, acknowledge, answer), and so paid for
eight hand-overs between those two. `aefed0c` makes the driver a task on the links' thread, woken for deadlines by a
`timerfd`, since Tokio's own timers round to a millisecond. Its parent has the other design.

| Six replicas, 20,000 a second; three pairs | p50, ms | p99, ms | The two threads' wake-ups a second |
|---|---|---|---|
| Apart | 14.1, 37.4, 35.3 | 53, 137, 100 | 39,700; 15,900; 16,700 |
| Together | 13.7, 25.9, 28.2 | 51, 108, 88 | 18,600; 9,800; 10,600 |

The fear was for full batches, when one thread must seal, hash what arrives, and write five copies. Run one after the
other, apart gave 1.78 and 1.72 million a second, and together 2.13 and 1.00. That shows only that one thread can
carry 2 million. It has not been measured with TLS. If it becomes the ceiling, move large frames off the thread
and leave the small ones.

Catch-up and repair keep a thread and a connection of their own.

## Two client threads, each with a runtime of its own

Connections are dealt out among single-threaded runtimes, and calls and replies cross to the driver in lists. A
runtime that steals work was not tried. With one replica at 40,000 a second, the client threads took:

| | Share of a core, two runs | Wake-ups a second |
|---|---|---|
| Four client threads | 34%, 76% | 4,100; 14,100 |
| Two | 25%, 59% | 2,300; 8,000 |
| Two, resting so that turns are 250 µs apart (`0db3a29`) | 27%, 54% | 1,800; 5,800 |

The medians were within 3% in the calmer run, and the tails had no steady order. Two is the default, and
`--client-threads` changes it. I expected resting to halve the cost, as coalescing does for interrupts. It did
next to nothing: a busy client thread already finds several sockets ready, and a rest is itself a sleep. Removed in `ccfa0c6`.

## Smaller things

- **Pools** are as wide as their lanes, but make threads only when needed and wake the most recently used. An idle
  replica of six had 15 threads and 16 MiB, and used 0.6 to 1.2% of a core.
- **mimalloc** was tried on full batches and not kept. The runs were too noisy to rank, it held 12 to 15% more memory
  at lower rates, and `malloc` and `free` were only about 4% of the client threads' profile.
- **The table of open files** is grown once at the start, since the kernel stalls every thread that opens a file while
  it doubles that table. This is a precaution: it was my guess at a tail that turned out to be `rpc.md`'s. It has since been removed.
