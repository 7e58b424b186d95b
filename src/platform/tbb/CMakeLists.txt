# Link this in place of TBB::tbb. Nothing refers to the object, so each program must get it directly.
add_library(curlew_tbb OBJECT scheduler_lifetime.cpp)
target_link_libraries(curlew_tbb PUBLIC TBB::tbb INTERFACE $<TARGET_OBJECTS:curlew_tbb>)
