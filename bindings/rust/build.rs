//! Finds an installed libcurlew through pkg-config.

use std::process::Command;

fn main() {
    println!("cargo:rerun-if-env-changed=PKG_CONFIG_PATH");
    let output = Command::new("pkg-config")
        .args(["--print-errors", "--variable=libdir", "curlew"])
        .output()
        .expect("cannot run pkg-config");
    assert!(
        output.status.success(),
        "libcurlew is not installed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    let library_directory = String::from_utf8_lossy(&output.stdout);
    println!(
        "cargo:rustc-link-search=native={}",
        library_directory.trim_end()
    );
    println!("cargo:rustc-link-lib=dylib=curlew");
}
