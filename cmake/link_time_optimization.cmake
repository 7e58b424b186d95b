# A simulated exchange passes through small functions in all of these libraries, so curlew-bench
# inlines across them (journal/simulation-speed.md). Their objects also hold ordinary code, which
# every other program and test links without that cost.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_BUILD_TYPE STREQUAL Release
   AND NOT CURLEW_SANITIZERS)
  set(is_bench "$<STREQUAL:$<TARGET_PROPERTY:NAME>,curlew-bench>")
  # Vector loads of pairs that were stored as scalars stall store forwarding. No result changes.
  set(tuning_options -fno-tree-slp-vectorize --param=max-inline-insns-auto=150
                     --param=max-inline-insns-single=400 --param=inline-unit-growth=200)
  foreach(name bound estimator host ntp point polling sim simulate)
    target_compile_options(curlew_${name} PRIVATE -flto -ffat-lto-objects ${tuning_options})
    target_link_options(curlew_${name} INTERFACE "$<IF:${is_bench},-flto=auto;${tuning_options},-fno-lto>")
  endforeach()
endif()
