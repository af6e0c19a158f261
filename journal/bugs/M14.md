# M14: folder objects make a bucket impossible to restore

**Status:** fixed

**Found by** an independent test of stores' behaviour, by a model.

**How it showed.** With an empty `name/` object for each folder, `archive verify` and `restore` failed: "it lists keys that were not asked for".

**Cause.** `object_store` strips a key's last slash, which puts it outside its prefix or out of order.

**Fix.** Keys that it cannot represent are removed from a listing before it parses that. Skipping empty objects instead would have hidden a truncated log object, and would not have helped with `a//b`.

**Test.** `a_listing_passes_over_folder_objects_and_keys_that_are_no_paths`.

**Cost.** Each listing is written out once more in memory.
