//! Linker options that make the executable cheaper to run as hundreds of processes on one host.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Only segments that are aligned to 2 MiB, in memory and in the file, can use huge pages.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
    if cfg!(feature = "fixed-address") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
