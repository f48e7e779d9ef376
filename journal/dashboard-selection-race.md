# A browser test failed now and then while it selected text

CI found it: "shows a whole failure at every width" failed once, and the log had no error text. My first guess, a failing
`function activate`, was wrong: 113 pairs of activations passed. Repeating the test's body in a loop gave "Element is not
attached to the DOM" in each of three runs of 50 s. Playwright's `selectText` finds the cell and selects it in two steps, and
does not retry if the page's update replaces the rows between them.

The test was wrong, since a person's selection is one step. `selectCell` now finds and selects in one task of the page. The
assertions are unchanged.
