//! Opening a device's home.

use countdown_client::Client;
use countdown_model::Refusal;

#[tokio::test]
async fn a_folder_that_is_no_home_is_refused_and_gets_no_key() {
    let folder = tempfile::tempdir().unwrap();
    for wrong in [folder.path().to_owned(), folder.path().join("mistyped")] {
        assert!(matches!(Client::open(wrong), Err(Refusal::BadInput(_))));
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
