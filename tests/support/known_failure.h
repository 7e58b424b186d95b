#pragma once

#include <gtest/gtest.h>

/// A strict expected failure. `condition` states the correct behavior, which the open bug that
/// `journal_file` describes still violates. The test fails as soon as `condition` holds.
#define EXPECT_KNOWN_FAILURE(condition, journal_file)                              \
  EXPECT_FALSE(condition) << "The bug in " << (journal_file)                       \
                          << " no longer shows: assert the condition, and delete " \
                             "its entry in the README's known issues."
