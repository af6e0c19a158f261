# Room in the superblock

## The problem

A copy of the superblock was one sector, and its fields could fill all 437 of their bytes. A vouched log was stored by leaving other fields out, three numbers
sat at fixed offsets, and a list of members could not have been added at all.

## Options

| Layout | Why not, or why |
|---|---|
| Copies of 1,024 bytes under one checksum | The previous release would find no intact sector, take the disk for empty, and start. It must refuse the disk |
| A new format version in the sector | The previous release refuses it, but the version is part of a sector's origin, so a directory would outvote itself during a raise |
| Seldom-changed fields in a file of their own, named by hash | A second thing to lose, with its own rules for doubt at a start |
| Always two sectors | Halves the copies in a slot and doubles the hashing in every commit, for bytes that are nearly always zeros |
| **As many sectors as the contents need: one, two or four** | Chosen. The usual superblock still has eight copies a slot. The first sector has the old frame, so the previous release reads the required level and refuses |

The longest superblock of level 4 has 562 bytes of the 1,816, which leaves a hundred for each of twelve members.

A restarted process can write other contents under the number of a torn write. Matching sectors by number alone could then join halves of two versions,
so each sector has the hash of the whole. A tear can leave a slot of long copies with none whole. That is no new fault, since a power cut may destroy the slot anyway.

The layout follows the *required* level, not the one in force. If a raise is truncated, the required level falls, and the next superblock is packed again.
`shortened()` stays, but only in the packed layout, which a cluster writes until its raise.

## The notes stay

The plan was to fold in each note that was a file only for lack of room. None turned out to be.

| Note | Its other reason |
|---|---|
| `environment` | The previous release reads it, and the operator may delete it |
| `lineage`, `unknown` | They must outlive the superblock: they are read on a disk that has lost it. A lineage also takes up to 3,800 bytes |
| `landmarks`, `hashes`, `wait`, `division` | They take from kilobytes to a megabyte |
| `time` | It would fit. But it is needed before the raise too, so folding it in would add a second way to store it and remove none |
