# Moving a `Clock` crashed its converter

**Found by:** the model tester of the clients.

**Symptom:** A conversion dereferenced a null pointer after its clock had been moved to a new object.

**Cause:** The converter refers to the original object, which the move constructor left without attachments.

**Fix:** A moved-from clock is valid and unsynchronized, and so is its converter.

**Cost:** None.

**Test:** `SystemTimeConverterTest.IsUnsynchronizedWhileItsClockIsMovedFrom`.
