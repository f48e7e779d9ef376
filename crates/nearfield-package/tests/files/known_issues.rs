//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use nearfield_package::Requirements;

use super::*;

/// In release 0.6.0 a `--constraint` line was pinned, so an installation's key covered only the wheels
/// and the requirements file. `is_pinned` now refuses that line, which changes the key. An upgraded
/// node then installs the requirements again, and needs the package index.
#[test]
#[should_panic(expected = "the key differs from that of release 0.6.0")]
fn requirements_with_a_constraint_keep_the_key_of_their_installation() {
    let directory = create_directory(&["constraints.txt"]);
    let text = "--constraint constraints.txt\nalpha==1.0 --hash=sha256:00\n";
    fs::write(directory.path().join("r.txt"), text).unwrap();
    let config = FunctionConfig {
        requirements: Some("r.txt".into()),
        ..declare_function(directory.path(), &[], None)
    };
    let requirements = Requirements::load(&config).unwrap().unwrap();
    let manifest = scan_directory(directory.path());
    let mut wheels = manifest.clone();
    wheels.files.clear();
    assert_eq!(
        requirements.compute_digest(&manifest),
        requirements.compute_digest(&wheels),
        "the key differs from that of release 0.6.0"
    );
}
