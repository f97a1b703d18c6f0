#pragma once

/// Also compiles a function for AVX2 and AVX-512, and selects the version when the program is
/// loaded. All give the same results, because the build neither contracts nor reorders
/// floating-point operations. Only for functions with internal linkage: link-time optimization
/// reports others as ODR violations.
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && \
    !defined(__SANITIZE_THREAD__)
#define RIDGELINE_VECTOR_CLONES \
  [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define RIDGELINE_VECTOR_CLONES
#endif
