# An echoed extension field erased an honest server's root distance

The model tester of the network ran servers that write the reply over the request and return the whole buffer. They were
400 us ahead and stated 610 us in the header, and every interval excluded true time, by up to 382 us. The request's
field 0xF323 held zeros, and the client took the echo for the server's values.

A request now has saturated values, which already meant "use the header". A field that is more than one header step
below the header is ignored too. That check alone would still lose up to 15 us and the floor that `max_error` has
without the field. chronyd 4.3 and earlier releases of `curlew-server` ignore a request's values, so there is no cost.

Tests: `FineRootDistanceTest.EchoedFieldSelectsTheHeaderValue` and `FieldThatContradictsTheHeaderIsIgnored`.
