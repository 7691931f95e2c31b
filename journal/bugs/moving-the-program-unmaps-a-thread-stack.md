# Moving the program to huge pages could unmap another thread's stack

**Symptom.** The executor of a plant on several hosts ended with SIGSEGV at its start, in 1 of 284 starts and in several tests; two of them had `EAGAIN` from the creation of a thread instead. The kernel's log showed a new thread whose stack was not mapped.

**Cause.** `mremap` moved the copy of a segment out of its mapping, and `munmap` then removed the whole original range. A host starts threads meanwhile, and one of them had got the freed part.

**Fix.** Only the two ends are unmapped.

**Test.** `test_thread_order.py::test_move_to_huge_pages_unmaps_nothing_that_another_thread_has_mapped` maps the freed range at once, and aborts without the fix.
