# An exchange passes through small functions in all of these libraries. Inlining across them shortens
# a simulated exchange, and lets an idle curlewd, whose caches are cold, touch fewer pages
# (journal/simulation-speed.md). Their objects also hold ordinary code, which every other program and
# test links without that cost.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_BUILD_TYPE STREQUAL Release
   AND NOT CURLEW_SANITIZERS)
  set(is_optimized "$<IN_LIST:$<TARGET_PROPERTY:NAME>,curlew-bench$<SEMICOLON>curlew-bench-daemon$<SEMICOLON>curlewd>")
  # Vector loads of pairs that were stored as scalars stall store forwarding. No result changes.
  set(tuning_options -fno-tree-slp-vectorize -fno-plt)
  foreach(name bound carried daemon estimator host ntp platform point polling sim simulate udp)
    target_compile_options(curlew_${name} PRIVATE -flto -ffat-lto-objects ${tuning_options})
    target_link_options(curlew_${name} INTERFACE "$<IF:${is_optimized},-flto=auto;${tuning_options},-fno-lto>")
  endforeach()
endif()
