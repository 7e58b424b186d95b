# The documented upgrade command removed `curlew-bench`

- **Found by** the model tester of the operator's tools, with `apt-get -s`.
- **Cause.** The bench depends on the exact version of `curlew`, and the command named only that package.
- **Fix.** The manual names both packages.
- **Test.** None; only the manual changed.
