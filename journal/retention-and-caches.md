# Retention: failed deployments, caches, and functions without workers

Three scripts showed that release 0.4.0 broke P3 without any fault.

| Script | 0.4.0 | Now |
|---|---|---|
| A deployment shortens `retention`, fails and rolls back | 50 of 50 results erased | 0 |
| The only node that runs a function is down | Saved results refused | 0 of 30 refused |
| A router serves a result beside its replacement | Over 40 s | 0 s |

## A retention changes last

Staging wrote the whole declaration to the map, and replicas sweep by the map. A rollback cannot undo a sweep. Retired
versions had the same fault, and kept the failed deployment's retention.

- A pending retention in the map, applied by `Publish`, changes the stored format, and a file with two functions can still
  fail after the first `Publish`. Rejected.
- Chosen: the command stages and publishes with the map's retentions, and repeats `Deploy` with the new ones at the end. It
  needs no new operation, so controllers of 0.4.0 accept it. Its output and its errors list each change that was applied.

A replica that is cut off answers alone under the retention that it knows, beside a new run elsewhere. A lease on
single-replica reads would close that, but a cut-off zone would stop serving saved results. Instead a shorter retention is
committed only after every running node has answered. A node that is lost between that check and the commit is named in
the error. From functions files, a shorter retention needs the proposals of all members, not of a majority.

## A result carries its age

Each cache kept a result for a sixteenth of the retention from the time that it arrived, however old it was.

- A remaining lifetime, like NDN's FreshnessPeriod, is computed under the sender's map. A router that has already cleared
  its cache for a shorter retention would accept a long lifetime from a node that lags. Rejected.
- Chosen: the age. Each router subtracts it from the retention of the highest epoch that it knows. The executor adds the 10 s
  that replicas' clocks may differ, and each router adds the time since its first waiter arrived.

The cost is 5 to 8 bytes per result, and results with a retention under about 12 s are no longer cached. A fresh result
now stays cached for nearly all of its retention. Results from a node of 0.4.0 have no age, and are cached only if the
function has no retention.

## Saved results need no route

A compute node already looks a request up before it refuses a function that it does not run, but routers had no route to
it. A fallback cost in the FIB would have sent each new request's image to four nodes per router, and ended the wait for a
starting worker. Instead a router without a responsive route asks one node, once, and continues as before after a refusal.
