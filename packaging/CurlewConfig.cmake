include(${CMAKE_CURRENT_LIST_DIR}/CurlewTargets.cmake)

# A directory that enables only C cannot evaluate a C++ compile feature.
target_compile_features(Curlew::curlew INTERFACE "$<$<BOOL:$<CXX_COMPILER_ID>>:cxx_std_20>")
