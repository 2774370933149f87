# A split directory's page had attributes by a later mode

**Found by** a tester, by reading, and then shown in the simulator.

**Symptom.** A user who could read a directory but not search it got the attributes of a page from before the `chmod` that allowed that. The reverse happened too.

**Cause.** The page is as of the run that merges the fragments. The fix that [hides attributes](bug-listing-reveals-unsearchable-entries.md) used the mode of the last run, after the validation.

**Fix.** The page comes with the directory's entry of its own run. Repeating the listing after each change of the mode could have starved it.

**Cost.** None.

**Test.** `ContentionScenarioTest.pageOfASplitDirectoryHasAttributesByTheModeOfItsOwnInstant` fails without the fix.
