//! Follows symbolic links. Each target is asked for like any other path, so a link shows only what
//! the capability covers anyway.

use countdown_content::Kind;
use countdown_model::{Refusal, SharePath};

use crate::{Capability, Listed};

/// As in Linux.
const MAX_LINKS: usize = 40;

impl Capability {
    /// Runs `work` on `path`, and again on what each link leads to that it is refused for with
    /// [`Refusal::IsLink`]. A link that is not cached costs a unit. For a following capability,
    /// this handle and the one in `work` should be the same [fixed](Self::fixed) one.
    pub async fn following<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        path: &SharePath,
        work: impl Fn(SharePath) -> F,
    ) -> Result<T, Refusal> {
        let mut reached = path.clone();
        for _ in 0..=MAX_LINKS {
            match work(reached.clone()).await {
                Err(Refusal::IsLink(link)) => reached = self.follow(&reached, &link).await?,
                result => return result,
            }
        }
        Err(Refusal::BadInput(format!("`{path}` leads through a loop of symbolic links")))
    }

    /// The file or folder that `path` leads to, and its own path.
    pub async fn resolve(&self, path: &SharePath) -> Result<(SharePath, Kind), Refusal> {
        self.in_one_version(|fixed| async move {
            let fixed = &*fixed;
            let stat = |path: SharePath| async move {
                match fixed.stat(&path).await? {
                    Kind::Link(_) => Err(Refusal::IsLink(path)),
                    kind => Ok((path, kind)),
                }
            };
            fixed.following(path, stat).await
        })
        .await
    }

    /// Like [`Self::list`], for the file or folder that `path` leads to.
    pub async fn list_through_links(&self, path: &SharePath) -> Result<Listed, Refusal> {
        self.in_one_version(|fixed| async move {
            let fixed = &*fixed;
            let list = |path: SharePath| async move {
                match fixed.list(&path).await? {
                    Listed::Link(_) => Err(Refusal::IsLink(path)),
                    listed => Ok(listed),
                }
            };
            fixed.following(path, list).await
        })
        .await
    }

    /// `path` with `link` replaced by its target. That there is a link was only a peer's word.
    async fn follow(&self, path: &SharePath, link: &SharePath) -> Result<SharePath, Refusal> {
        let proven =
            if path.is_within(link) { self.stat(link).await } else { Ok(Kind::Folder(None)) };
        match proven {
            Ok(Kind::Link(proven)) => {
                self.remember_link(path, link);
                format!("{}{}", proven.resolved(link), &path.as_str()[link.as_str().len()..])
                    .parse()
            }
            Ok(_) | Err(Refusal::IsLink(_)) => Err(Refusal::Corrupt(path.clone())),
            Err(refusal) => Err(refusal),
        }
    }
}
