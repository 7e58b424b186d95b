#pragma once

#include <gmock/gmock.h>

/// Records an open bug by its symptom. `value` must match the gMock matcher `symptom`, so a
/// different or worse failure fails the test. It must not match `correct`, so a fix does too.
///
///   EXPECT_OPEN_BUG(unanswered_count, Eq(0), Le(4), "journal/bug-NAME.md");
#define EXPECT_OPEN_BUG(value, correct, symptom, journal_file)                           \
  EXPECT_THAT(value, testing::AllOf(testing::Not(correct), symptom))                     \
      << "The symptom of " << (journal_file)                                             \
      << " has changed. If it is fixed, assert the correct value, and delete its entry " \
         "in the README's known issues."
