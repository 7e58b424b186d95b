#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>

namespace curlew {

/// Supplies the values that match replies to requests.
class NonceSource {
 public:
  virtual ~NonceSource() = default;

  [[nodiscard]] virtual std::uint64_t generate_nonce() = 0;
};

/// Unpredictable nonces from the C library's CSPRNG. Required on a real network.
class SecureNonceSource final : public NonceSource {
 public:
  [[nodiscard]] std::uint64_t generate_nonce() override {
    if (remaining_count_ == 0) {
      arc4random_buf(nonces_.data(), sizeof nonces_);
      remaining_count_ = nonces_.size();
    }
    return nonces_[--remaining_count_];
  }

 private:
  std::size_t remaining_count_ = 0;
  /// Each call of the CSPRNG is a system call.
  std::array<std::uint64_t, 32> nonces_{};
};

/// Distinct but predictable nonces, for simulation and tests.
class SeededNonceSource final : public NonceSource {
 public:
  explicit SeededNonceSource(std::uint64_t seed) : state_(seed) {}

  [[nodiscard]] std::uint64_t generate_nonce() override { return state_ += kIncrement; }

 private:
  // Odd, for a period of 2^64, and large, so that the sequences of nearby seeds do not overlap.
  static constexpr std::uint64_t kIncrement = 0x9e37'79b9'7f4a'7c15;

  std::uint64_t state_;
};

}  // namespace curlew
