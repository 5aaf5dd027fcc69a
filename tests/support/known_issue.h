#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

/// Marks one EXPECT_ assertion of correct behavior as an expected failure, for a row of docs/known-issues.md.
/// The test fails once the assertion holds. The test's other assertions, which establish the trigger, must still hold.
#define EXPECT_KNOWN_FAILURE(assertion) EXPECT_NONFATAL_FAILURE(assertion, "")
