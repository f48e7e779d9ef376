# A paused caller lost a saved large result

An independent tester (a model) stopped `nearfield call` for 6 s while its result of 500 kB arrived. It got `unavailable` in
3 of 3 trials, because the edge router's offer had expired and the client failed the call.

The client now sends its Interest again, if the previous one is at least 3 s old. The test is
`repeats_its_interest_if_the_offer_of_a_result_has_expired`. The cost is one more Interest after such a pause.
