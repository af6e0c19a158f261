# Two tests of `import` that failed once under load

Two tests in `import_edits` had failed on a very busy machine. Their names and output were not kept, so this is an attempt to make them fail again, on 6708b082.

| Run | Result |
|---|---|
| All 15 tests, six times at once, on ten cores of a machine with a load near 500 | All passed |
| The four that wait for the ID window, sharing one core, eight times | All passed, in about 40 s |
| Eight copies of those four on one core | All 32 failed. Each failure that was read was in the helper `forget`, at its limit of time |

`forget` makes up to 350,000 payments so that history leaves the window, which is most of those tests' work. That is the likeliest cause, and is not a fault of the product.

Reading found no race in `kill_between`: its 2,000 refusals are about 70 KB, which a pipe cannot hold. It found one that no run showed. An import dates its markers at the start of the second, so just after `forget` a window of two seconds could pass that date
while a slow import still runs. The import would then stop, and blame the clock. A window of a day cannot do that.
