# The dashboard was empty behind nginx

**Cause.** A browser sends `Origin` for a page's own modules. nginx rewrites `Host` by default, so that origin looked foreign and got 403.

**Fix.** `Sec-Fetch-Site` decides where it is present. That is not enough, because browsers omit it over plain HTTP, except to loopback names.
So the static files, which hold no data, need no allowed origin. The page's API requests are same-origin GETs, which carry no `Origin`.
Downloads and the change feed now send `X-Accel-Buffering: no`, as subscriptions did.

Through nginx with only `proxy_pass`, Chromium showed no epoch with release 0.3.0, and advancing epochs with the fix, under a loopback name and another.
Test: `dashboard_and_downloads_work_through_a_proxy_that_rewrites_the_host`.
