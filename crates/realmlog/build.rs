//! Aligns an optimized executable's segments, so that the kernel can map its code in huge pages.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let has_value = |name, value: &str| std::env::var(name).is_ok_and(|actual| actual == value);
    if has_value("CARGO_CFG_TARGET_OS", "linux")
        && has_value("CARGO_CFG_TARGET_ARCH", "x86_64")
        && has_value("PROFILE", "release")
    {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
