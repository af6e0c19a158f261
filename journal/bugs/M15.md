# M15: a linked directory in a store hides its payments

**Status:** fixed

**Found by** an independent test of stores, by a model.

**How it showed.** A directory of the log was moved to another volume and linked back. Uploads continued, but a restore left out the payments below the link, and `archive verify` passed.

**Cause.** Puts and gets followed links. Listings took a link for an object.

**Fix.** Listings follow links. A link whose target is missing fails the listing and is named, because skipping it would hide an unmounted volume.

**Test.** `a_listing_follows_a_linked_directory_and_fails_while_its_target_is_gone`.

**Cost.** One `stat` for each link. A stray broken link makes listings of its directory fail until it is removed.
