# E30: as JSON, 10,000 controls or returns are refused as too many

**Status:** fixed

**How it showed.** 9,999 controls were logged, and 10,000 got `INVALID_ARGUMENT`.

**Cause.** The limit on JSON objects allowed two for each item, and none for the request and its list.

**Fix.** The limit is two higher.

**Test.** `a_json_request_may_have_ten_thousand_controls_and_no_more`

**Cost.** None.

**Review.** The script was run again. It held.
