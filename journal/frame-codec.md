# The frame codec

## Problem

The design study found LZ4 to be the largest cost of a frame: 15.2 µs to compress and 4.7 µs to decompress 2,170 bytes of a
simplified frame (zstd level 1 took 36 µs; not repeated). With the real renderer, LZ4 takes 17 to 21 µs, more than the
whole budget of 16.7 µs for 1,000 sessions per core. Size counts too: every 1,150 bytes add a datagram.

## Formats

Mean bytes per frame, computed for 16 frames of each surrounding before any SIMD code was written. A raw frame has 13,824.

| Prediction | Entropy coding | Street | Tram | Crowd |
| --- | --- | --- | --- | --- |
| Above | Bit packing per 8 samples | 4,787 | 5,774 | 5,854 |
| Above | Two levels of zero masks | 3,689 | 4,359 | 4,204 |
| Above and left, 16-sample tiles | Bit packing per 64 samples | 8,874 | 10,557 | 10,420 |
| same | Bit packing per 8 samples | 4,617 | 5,682 | 5,836 |
| same | One level of zero masks | 3,055 | 3,550 | 3,768 |
| **same** | **Two levels of zero masks** | **2,182** | **2,822** | **3,026** |
| same | Three levels | 2,167 | 2,822 | 3,025 |
| same | Two levels, 4-bit values with a 1-byte escape | 2,434 | 3,210 | 3,551 |
| Above and left, 8-sample tiles | Two levels | 2,314 | 2,939 | 3,112 |
| Above and left, 64-sample tiles | Two levels | 2,083 | 2,739 | 2,956 |

The first guess, bit packing per block, lost even to LZ4. Only 10% to 15% of the residuals are nonzero, but most of those
are large, and one edge sets the width of its whole block. Short values lost for the same reason. Tiles of 64 samples save
2% to 5%, but their prefix sums cross 128-bit blocks, which needs different code for each vector size.

## Result

`rendering_benchmark`, one core of a shared and loaded AMD EPYC virtual machine, 48 frames in the L2 cache. Street / tram /
crowd, medians of 5 runs (AVX2: the range of two medians of 3 runs).

| Codec | Encode, µs | Decode, µs | Bytes |
| --- | --- | --- | --- |
| `lz4` | 16.6 / 21.2 / 20.0 | 6.7 / 7.5 / 8.4 | 2,899 / 3,717 / 3,923 |
| `tile`, AVX-512 VBMI2 | 0.68 / 0.66 / 0.72 | 1.23 / 1.23 / 1.28 | 2,146 / 2,729 / 2,958 |
| `tile`, AVX2 | 1.8 to 2.8 | 1.7 to 2.8 | same |

The slowest AVX-512 runs took 1.1 µs and 1.5 µs. That target packs 64 residuals with one instruction; the others shuffle 8
at a time through a table. Encoding makes two passes over 216 vectors, at about 1.5 ns per vector and pass.

The decoder copies its input into a buffer of the largest encoded size, so no mask can make it read out of bounds, and it
checks the length once at the end.

## Cost elsewhere

`tile` depends on flat shading. On noise it grows a frame by 14%, and it cannot exploit repeated textures, so `lz4` stays
available.
