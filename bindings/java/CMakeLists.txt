# Builds curlew.jar and its JNI library against an installed Curlew.
cmake_minimum_required(VERSION 3.25)
project(CurlewJava LANGUAGES C)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(Curlew REQUIRED)
find_package(Java 17 REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} compiler_path)
cmake_path(SET JAVA_HOME NORMALIZE ${compiler_path}/../..)
find_package(JNI REQUIRED COMPONENTS JVM)
include(UseJava)

set(CMAKE_JAVA_COMPILE_FLAGS --release 17 -Xlint:all)
file(GLOB java_sources CONFIGURE_DEPENDS src/curlew/*.java)
add_jar(curlew_jar ${java_sources} OUTPUT_NAME curlew GENERATE_NATIVE_HEADERS curlew_jni_header)

add_library(curlew_jni MODULE src/curlew_jni.c)
target_link_libraries(curlew_jni PRIVATE curlew_jni_header Curlew::curlew)
# The generated header declares each function that the Java code calls.
target_compile_options(curlew_jni PRIVATE -Wall -Wmissing-prototypes)
set_target_properties(curlew_jni PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)

install_jar(curlew_jar DESTINATION share/java)
install(TARGETS curlew_jni DESTINATION lib)
