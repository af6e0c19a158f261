# Stalls that were seen, and not reproduced

None of these lost data or gave a wrong answer. None has a cause or a test, so none has a page among [the bugs](bugs/README.md).

| | What was seen | What has been done |
|---|---|---|
| K76 | On 0.4.0, on an overloaded machine: late retries refused as overloaded, calls of 5.0 to 5.1 s, upgrades that paused for 465 to 673 ms, a closed connection for metrics, and a seed with 37 s of view changes | Load was blamed. [K54](bugs/K54.md), [W271](bugs/W271.md) and [T20](bugs/T20.md) have similar symptoms, but no link was shown |
| K77 | On 0.4.0, `recover` or `restore` hung twice under `strace`, and twenty more tries timed out | Nothing |
| | The operator's calls to a restarted replica got no answer for 19 s, in [one run of the lab](results/2027-01-09-lab-after-w271.md) | The recorder shared its cores with other tests. Not traced |
| | A replica exited with no line in its log, around a pause, in an independent test of upgrades. Its exit code was not recorded | It did not recur with the same seed, or in 264 more pauses |
