# Bugs

A page for each bug that the reviews of the level 2 release (2245b39e) and of its fixes found: how it showed, what caused it, how it was fixed,
which test shows it, and what the fix costs.
