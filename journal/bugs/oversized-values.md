# Two values above a limit got no error

**Found by** an independent model tester of hostile input, without a script.

| Input | Showed as | Cause | Fix |
|---|---|---|---|
| `max_age = "18446744073709551615s 1000ms"` | A closed connection | humantime 2.4 carries nanoseconds only above one second, so `Duration::new` overflows | `gyre_model::parse_duration` turns that panic into the library's overflow error. The panic is still logged. |
| A header of 100 KB | 200 instead of 431 | hyper checks `max_buf_size` only after a read that leaves the header incomplete | `max_header_size` of hyper 1.13 |

The tests are in `oversized_input`. Two of them were expected failures before.
