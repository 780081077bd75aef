# Html of crash lacks crashed thread

**Found by** the tester of the tools (a model), on d55b0bcb.

**Symptom.** The HTML of a crash in a worker thread showed only the idle main thread.

**Cause.** Only the crash's summary reached the page.

**Fix.** The page shows the crashed thread's frames below its heading.

**Test.** `tests/cases/first_failure/html_of_crash_lacks_crashed_thread.sh`.
