# D1: errors that are not read use up a replica's memory

**Status:** fixed

**How it showed.** One bank sent calls whose errors quote the request, and read none. Eight connections took a replica past 1 GiB,
while its quota was charged 8 MiB.

**Cause.** gRPC sends the text in headers and trailers, three times over. HTTP/2 queues those without flow control, and only data
was charged.

**Fix.** Every answer passes one place, which cuts `grpc-message` to 512 bytes and drops `grpc-status-details-bin`. A reservation
travels inside a header's value, so it is released exactly when the library drops the header. Answers with no body are charged in
the same way. A JSON string of 2 KiB is refused before it is parsed, so no large error is ever built. Errors in a body (JSON,
gRPC-Web) are therefore bounded by that and by the limit on headers, and are charged as data.

**Test.** `errors_that_are_never_read_do_not_fill_the_memory`,
`an_errors_headers_are_short_and_are_charged_until_they_are_dropped`, `an_answer_with_no_body_is_charged`, and the rows
`unread_errors_of_*` of `make attacks`.
In those rows memory stays under 300 MiB and no honest call fails, but two of the three missed the limit on p99 until the fix of [D23](D23.md).

**Cost.** None.

**Review.** The script passes. Thirty oversized strings, numbers and headers, in Connect, gRPC and gRPC-Web, drew no error over 31 KB. No string of a valid
request comes near 2 KiB. A flood of invalid calls was not slowed: [E42](E42.md).
