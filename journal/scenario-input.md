# Reading scenario, plant and .dyr files

## Problem

A value can come from four documents: the built-in plant, a plant file, the scenario and `--set`. An error must name the
file and line that the user wrote. A run must also be written back exactly, for `replay.toml` and for shrunk failures.

## Decisions

**Layers, not a merged tree.** `TableReader` keeps a stack of parsed documents and looks a key up from the top. Merging
was rejected without being built: it loses which document a value came from. That is needed for a violated relation such
as `xd_p <= xd`, where the error must point at the one of the two keys that the user changed.

**One field list for each section.** `visit_fields` drives reading, range checks, suggestions, writing and the .dyr
import, so a new key cannot be readable but missing from the replay file.

**The writer emits only differences from the defaults.** A shrunk failure is then a few lines. The cost: a replay file
follows a later version's defaults for the keys that the reference plant does not fix.

**Negative event times need their own key.** A process killed by hand during the warm-up must replay at a negative time.
The first draft accepted any negative `at_ms` within the warm-up for `crash` and `pause`, which also accepts a user's
sign error. The replay file now says `during_warm_up = true`.

**.dyr import is a command, not a plant key.** A key would repeat the list of unsupported models on every run, or hide
it. A command lists them once and leaves a file to which the user adds the operating point that a .dyr file lacks. The
first version required a bus number at the start of each record. The Kundur case that ANDES ships ends in a record that
starts with a name, so such records are now listed as unsupported.

## A file size limit was not enough

The first limits were 32 MiB and 250,000 events. Generated files within both showed that they do not bound the work.
Single runs of `peerex show` and `peerex import` on a loaded 32-core machine, stopped after 20 s:

| Input | Before | Added limit | After |
|---|---|---|---|
| 2,000,000 unknown keys | over 20 s, 598 MB | 8,192 keys in a table | refused in 2.8 s, 370 MB |
| 20,000 link tables named by globs | over 20 s, 1,064 MB | the same | refused in 0.07 s, 15 MB |
| 200 events with 4,000 globs each | over 20 s, 94 MB | 2,048 globs of a kind | refused in 0.7 s, 97 MB |
| `isolate` of `*` from `*`, 300 times | over 20 s, 1,258 MB | `from` counts towards the events | refused in 0.01 s, 9 MB |
| A .dyr line of 16,000,000 fields | refused in 2.8 s, 774 MB | 64 KiB in a line | refused in 0.4 s, 100 MB |

Reading and printing the mission takes 0.02 s. A valid file of 250,000 `[[event]]` tables takes 4.1 s and 677 MB.

## Files as people save them

Of 23 re-saved forms of the example .dyr file, 20 gave the expected result and 3 were refused with the cause (terminal
colour codes, a NUL byte, an empty file). Of 28 forms of each of three TOML files, 9 were refused with the line and
cause and none was misread. The refused forms are invalid TOML (bare CR, a no-break space, a Markdown fence), wrong
values (`"PLANT"`, a quoted number) and an empty file.
