# A failed `epoll_ctl` aborted the daemon

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** From reading the code: nothing caught the exception.

**Cause:** Each new link registers its descriptor, which fails without kernel memory or at `max_user_watches`.

**Fix:** The watch logs the error, and retries every 50 ms.

**Test:** `EventLoop.WatchRetriesAFailedRegistration`.
